# An empty `XDG_CACHE_HOME` made `./tidelock` the trusted cache

**How it showed.** A stranger's archive with a `tidelock/made/HASH` had its checker run unasked.

**Cause.** A second function found the cache, and took an empty or relative value, or else `/tmp/tidelock`.

**Fix.** Only `user_cache` finds it. It wants an absolute path and a folder of the user's own, which it gives mode 700. Without
one, work goes to a private temporary folder, where origins lie under a name that no archive can foresee.

**Test.** `confinement.rs`: `only_the_users_own_cache_vouches_for_a_run`.

**Cost.** Nothing.

**Found by** the review that began this round of fixes.
