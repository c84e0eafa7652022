# Another user could own a worker's scratch folder

**How it showed.** With `--cache /tmp/cache`, whoever had made that folder first could replace the copy of a checker, or a run before it was stored.

**Cause.** Only the default cache was required to be the user's own.

**Fix.** If the cache or its `.tidelock-scratch` is another ordinary user's, runs are kept in the user's own cache. The scratch folder has mode 700.

**Test.** `runs_and_checkers_are_kept_in_no_folder_of_another_user` in `sweep/src/scratch.rs`.

**Cost.** In that case, runs that are not stored yet take room in `~/.cache/tidelock`.

**Found by:** not recorded.
