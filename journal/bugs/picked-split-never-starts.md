# Splitting a large group at a line kept a run from starting

**How it showed.** Picking 450 of 900 hosts took over 60 core-s.

**Cause.** Each part of the second pick was sought among all those of the first.

**Fix.** Parts are looked up by their host and their first peer.

**Test.** `fault_draws::a_line_can_split_a_large_group_in_half`. It is not timed, so without the fix it only takes many minutes.

**Cost.** None.

**Found by:** an independent test of hunts and tools.
