# Every host was given the same server first

**How it showed.** With `subnet_per_host`, a group of 2, 4 or 8 resolved in one order for all who asked.

**Cause.** The list was rotated by the asker's address, and those were 256 apart.

**Fix.** It is rotated by the asker's number among the hosts.

**Test.** `a_group_begins_elsewhere_for_each_host_that_asks_though_each_has_a_subnet` in `tests/tests/settings.rs`.

**Cost.** A host may get another server first than before.

**Found by** the review that began this round of fixes.
