# A sweep waited for ever on a keeper whose disk hung

**How it showed.** In a quiet fleet a new sweep said nothing for as long as the elected keeper's disk hung, and the status said "whole".

**Cause.** An idle keeper's rounds touch no disk, so it went on serving, and an upload waits while its keeper serves.

**Fix.** While [its trial write](dead-disk-called-serving.md) is over 10 s late, a keeper answers every call to the ledger as an outage, also those under way.

**Test.** `an_upload_leaves_a_keeper_whose_disk_hangs` in `tests/tests/keepers/disks.rs`.

**Cost.** An upload begins again elsewhere if a small sync on its keeper takes over 10 s.

**Found by:** an independent test of the fleet.
