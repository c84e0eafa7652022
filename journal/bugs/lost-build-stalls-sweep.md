# A sweep waited for a build that only it could upload

**How it showed.** All keepers went back to a backup that lacked an attached sweep's binary. Workers of another version waited for it, and the status said whole.

**Cause.** A submitter restored only the guests' files, and the status asked for a build only after expiry.

**Fix.** When a worker misses an input, the submitter offers its binary again too. The status names a sweep whose standing order lacks its build (`store/src/census.rs`).

**Test.** `a_build_that_the_keepers_have_lost_is_missed_and_uploaded_again` in `tests/tests/workers/recovery.rs`.

**Cost.** Such an order keeps the fleet from being whole even if no worker needs the build, until it is submitted again or cancelled.

**Found by:** an independent test of the fixes to stores and fleets.
