# A guest that was killed during its confirmation had its kind unpacked for good

**How it showed.** The run said that a wild pointer may have reached a neighbour, and the cache kept that for all later seeds. A scenario that fits only packed then has no result.

**Cause.** The loss of a guest to the machine was taken for a difference from the packed run.

**Fix.** It counts as at any other time of a packed run: that run begins again unpacked, and no kind is blamed.

**Test.** `a_guest_that_is_killed_while_it_is_confirmed_does_not_get_its_kind_blamed` in `tests/tests/packing.rs`.

**Cost.** Nothing.

**Found by** an independent test of the core, by reading.
