# A packed run ended with an error that the unpacked run doesn't have

**How it showed.** One host's wild pointer sent its neighbour into an endless loop, or made it look at a file. Unpacked, the first host crashes. With `--pack`, `run` blamed the neighbour and stored nothing, and `replay` of the right run said `different`.

**Cause.** Only a packed run that reaches its end is [confirmed](pack-far-pointer.md). An error was reported as it was. So was a full disk, if the trace found it before the kept packets did.

**Fix.** A packed attempt with no result begins again with nothing packed, if the machine has a process id for each host. Sweeps already did that themselves, when they had room.

**Test.** `an_error_that_a_wild_pointer_has_caused_in_a_neighbour_is_not_the_runs` in `packing.rs`. `a_run_whose_packets_outgrow_the_disk_begins_again_unpacked` covers the full disk, but there the packets have always been the first to find it.

**Cost.** A true error in a packed run takes two attempts to report.

**Found by:** not recorded.
