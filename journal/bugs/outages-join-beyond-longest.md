# Outages joined to far more than `longest_outage`

**How it showed.** With one host in `may_fail` and `longest_outage: 2s`, that host was unreachable for up to 47 s, and a correct client that retried for 10 s was blamed.

**Cause.** A round may begin as the last one ends, and may have the same victim. Only delays had a limit on a row.

**Fix.** A host's outages form rows as its delays do. A strike is cut short where its row reaches `longest_outage`, and none begins until the host has rested for a quarter of the row's length.
Second faults and uneven ends count if they cut the host off, since they would otherwise bridge the rest. Delays rest for a whole row's length; for failures that could halve a seed's strikes, and a quarter costs a fifth at most. Old runs have no such limit.

**Test.** `the_outages_of_one_host_join_to_no_more_than_the_longest` in `tests/tests/chaos_styles.rs`.

**Cost.** In 40 seeds of 60 s with the defaults, the kills, power cuts, restarts, pauses and partitions of one idle host went from 1,817 to 1,788, and their number changed in 17 seeds. For a group of three they went from 3,183 to 3,187, in 4 seeds. The corpus was not measured again.
A server whose start takes longer than the rest can still be out of service for longer, and so can a group whose members fail in turn.

**Found by** an independent test of hunts.
