# An earlier release's files hid all of a store's results

**How it showed.** An earlier release swept into a bucket that was in use. "5 failed, 3 passed" became "1 passed", with exit status 0.

**Cause.** A store with `head.json` was opened in the old layout, whether or not it had a journal.

**Fix.** A journal decides. The other sweep's files are a doubt, which `results` and `report` print, and for which `verify` exits with 1. No marker is put in new buckets to keep old releases out, since the last release would take it for an old store.

**Test.** `an_earlier_versions_files_hide_no_result` in `tests/tests/damage.rs`.

**Cost.** A few more requests to open a bucket of the old layout.

**Found by:** an independent test of the operator's tools.
