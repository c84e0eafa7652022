# pytest's cache fixture was missing

**How it showed.** A simulated test that asked for `cache` failed.

**Found by** an independent test of import and the pytest plugin.

**Cause.** The inner pytest ran without that plugin.

**Fix.** It has one in `/dev/shm`, which starts empty in each seed.

**Test.** `test_plugin.py`: `test_the_cache_starts_empty_in_each_seed`.

**Cost.** A few more files are written in each seed.
