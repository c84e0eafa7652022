# Guests see a cache that lies below the scenario's folder

**How it shows.** A guest that walks its folder gets a new digest in each run of one seed.

**Cause.** Only some parts of the cache had the file that hides a folder, and the receipts had none.

**Fix.** One function makes the roots of the cache and of the receipts, with that file in each. Their parents, such as `.cache`, [are hidden only while they hold nothing else](state-folder-changes-home.md).

**Test.** `the_cache_and_the_receipts_are_hidden_below_the_scenarios_folder` in `hidden_files.rs`.

**Cost.** One more `open` for each use of the cache.

**Found by:** an independent test of the core.
