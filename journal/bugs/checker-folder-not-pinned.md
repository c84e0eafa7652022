# A checker looped over a folder that was missing

**How it showed.** A loop over `$TIDELOCK_SCENARIO_FOLDER/expected/*` was empty, and the run passed.

**Cause.** Only mentioned files were pinned, and no mentioned folder.

**Fix.** A folder is pinned if the script joins its name to another path, and refers to its own folder. To pin every folder that is named would have `db/*.stdout` upload the sources in `db/`.

**Test.** `misspelt_checks::a_folder_that_a_checker_joins_to_its_own_is_pinned`.

**Cost.** Such a folder is stored with each run.

**Found by:** an independent test of the clients.
