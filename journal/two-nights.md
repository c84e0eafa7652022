# Two nights, triaged from the report

An independent test followed [the manual](../docs/ci.md#known-failures) with a register in Go: a primary, a backup and a client, under chaos, 100 runs a night at 0.45 core-s each. The tester planted the bug, so this was not blind.

The first night found the design's stale reads, and `known add` listed its three signatures. The second night's build had its lines moved, and wrote to a nil map if its log had one of some lengths at a restart.
The hunt exited with 1. The two anomalies were `ongoing`, by the file and by the store alike. The page, JUnit and `results --json` agreed.

| question | could the report tell? |
|---|---|
| what and where | Yes, in the first card: the panic, its function and its line |
| what set it off | Yes, from the last faults and lines: a power cut 80 ms before, and `compacting`. `trace output` found that word in 31 failed runs, which is as many as had the panic, and in no pass |
| how many bugs | Not at once. One bug was 6 new failures: two hosts, and panics that a fault had cut off. That is the known bug `cut-panic-is-new` |
| which kind of fault | No. `shared_faults` listed holds, pauses and stalls, which nearly all runs have. Any of `kill`, `crash` and `restart` would do, so none reached three quarters. They should count as one kind too |
| the few faults that matter | No. `--shrink 20%` split 40 core-s among the signatures, and left 194 of 577 faults for the commonest. The 115 core-s that `--runs` had left unspent were not used |

A third build answered no read, and [passed](bugs/known-doubt-excuses-every-run.md). A known failure whose rate rises is still only shown.

## Hiding a new bug

These hid nothing: `stop_at_first_failure` in a new or a resumed store, a store of an earlier release as the known one, `--like`, `--until`, `--screen`, forks, and 3,000 repeats of a known report.
Of 29 ways to save the file, four are refused with exit status 2, and none is misread.
[Standard libraries' frames](bugs/library-frame-names-crash.md) did hide one, and so do the known bugs `known-cycle-hides-another` and `known-reports-hide-another`.

## Screens

Forked and resumed screens of Node.js, Java and Erlang, ten seeds each, had the failures and digests of exact sweeps. So had a hunt on a fleet, and a sweep that was killed right after a disagreement.
`rdrand` and `rdpid` in generated code stopped the screening at the first seed, and `cpuid`, `rdtsc` and `syscall` gave the exact digest. One failure [was lost](bugs/screens-failure-lost-to-a-second-try.md).
A JVM that hashes 200,000 results of `Math.log` or `Math.pow` stops it too, probably for their `rcpps`, so such a program gains nothing. `Math.sin` and `Math.exp` don't.
