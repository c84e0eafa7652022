# Leads about execution and the engine

These are suspicions that independent tests of `f1768f9` left unsettled.

| lead | outcome |
|---|---|
| A loop that prints by another descriptor is never counted | fixed now: [reopened-stdout-freezes](../bugs/reopened-stdout-freezes.md) |
| `diff` prints two equal lines | fixed now: [diff-prints-equal-lines](../bugs/diff-prints-equal-lines.md) |
| `vm.memfd_noexec` stops every run | fixed now: [memfd-noexec-stops-runs](../bugs/memfd-noexec-stops-runs.md) |
| A hard limit on files' sizes is misnamed | fixed now: [file-size-limit-misnamed](../bugs/file-size-limit-misnamed.md) |
| A guest that is killed while it is confirmed spoils the cache of packing | fixed now: [killed-confirmation-blames-kind](../bugs/killed-confirmation-blames-kind.md) |
| A worker takes the caches past their limits | fixed now: [caches-outgrow-limits](../bugs/caches-outgrow-limits.md) |
| `memory.high` is ignored | already fixed: [memory-high-stalls-run](../bugs/memory-high-stalls-run.md) |
| A spin on `long double` is parked natively and not when metered, by the x87 unit's pointers | already fixed, by reading: a cycle's state is now the one snapshot that blanks them. No Intel processor was at hand |
| A snapshot locks out the check of a container's memory | already fixed: [snapshot-exceeds-budget](../bugs/snapshot-exceeds-budget.md) |
| Seeds differ before their fork by a later signal | already fixed: [seeds-differ-before-fork](../bugs/seeds-differ-before-fork.md) |
| Looks at many different paths are slowed as a poll, and a spinner's slowed calls delay its neighbours | gone with [the slowing](../fixed-prices.md): 300,000 such looks take 30 ms |
| A loop on `times` with rounds of 40 ms is never counted | refuted: it is counted, and passes in 3 s |
| A `md5sum` of `/dev/urandom` is far slower than real time | it has its right result, after 80 s for a simulated second on a busy machine. Each read is work, and costs 1 µs |
| Workers in separate containers each take the machine for idle | part of the known issue containers-share-one-processor |
| `nohz_full` hides ticks, and a snapshot went unused on Linux 6.1 | both are known issues. No such kernel was at hand |
| A pool's thread whose I/O others do stops a counted run | not tried. It is the rule behind the known issue working-relay-has-no-result |
| Ctrl-C goes unheard while a guest that somebody has stopped is having its pages parked | not tried. The code still waits until that guest goes on or dies |
| A timer that is due in the same nanosecond as the supervisor's doesn't end a nap | not tried |
| `--follow` shows no output from before a snapshot | not tried. The stored output is whole |
| MPICH, OpenBLAS, and `--disturb` under a tight budget are slow, and system time doesn't count towards `cpu_budget` | not tried. They only cost time |
| Under `execution: native`, a loop of many calls sees its event late | open: [native-loop-is-late](../bugs/native-loop-is-late.md) |
| Profiling timers don't fire while a native process computes | fixed now: [cpu-timers-are-silent](../bugs/cpu-timers-are-silent.md) |
| The mutator of calls is stopped by `LentPageChanged` | as documented: [the fuzzer was wrong](../bugs/fuzzer-fails-at-named-stop.md) |
| A share of the mutator of calls sometimes runs for many minutes (`memory_random`, with `MUTATE_CALLS: 1409976887 9901`) | seen twice in four runs, and not followed to its end. The guest was running from the code cache, or being translated, with no call. It looks like the known issue slow-spinner-no-result |
