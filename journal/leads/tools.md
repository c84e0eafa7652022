# Leads about the tools that explain a failure

| lead | outcome | evidence |
|---|---|---|
| a gdb with no XML parser rejects the registers | fixed now | [its entry](../bugs/gdb-without-xml.md) |
| thinned strikes with an `nth` can move, and exceed `at_most` | not reproduced | nine shrunk runs of three nodes, whose monitor fails alike if two are down, all passed once the bug was fixed. `thinned` still keeps the `nth` in a quarter of its variants |
| a listed `sync` is no remedy | already fixed | `faithful_tools::a_shrunk_power_cut_keeps_the_sync_before_it` |
| a `heal` stays after a `corrupt` | not tried | it only leaves the shrunk run longer |
| only a process's own words follow a group's count | not tried | the code reads that way |
| a host called `logs` is dropped when written out | already fixed | `faithful_tools::a_written_out_version_keeps_its_empty_arguments` |
| `explain` points at a packet for a fault that could not strike | no longer shows | it says that no fault or packet decides it |
| `shell` on a fetched run with an image doesn't name `--allow-files` | not tried | |
| Ctrl-C under `--digest-only` advises `trace` | not tried | the note is unchanged |
| "was never ready again" names the old version's program | not tried | the code reads that way |
| a data word in a Go backtrace could split signatures | not tried | by reading, a signature takes only the innermost frame outside the C runtime, which comes before that word |
| `shrink` long keeps `repair` and `drop_cache` before the only error | not tried | |
| patches-can-be-read, two-bugs-one-ending | open, with no fix | [one entry](../bugs/patches-can-be-read.md), [the other](../bugs/two-bugs-one-ending.md) |
| step-into-patch, stepping-program-uncovered | fixed now | [one entry](../bugs/step-into-patch.md), [the other](../bugs/stepping-program-uncovered.md) |
| explain-excerpt-astray | already fixed | [its entry](../bugs/explain-excerpt-astray.md) |
| the script of cut-replay-claims-divergence can no longer tell | already fixed | [its entry](../bugs/cut-replay-claims-divergence.md) says why |
