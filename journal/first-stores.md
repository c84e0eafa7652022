# Knowing which private pages have had a store

**The problem.** On Linux the first store into a private page, since it was mapped or since a `fork`, goes to a new page. Two answers show that: [the bytes of a page that `vmsplice` has lent](bugs/lent-page-after-fork.md),
and [those of a private mapping whose installed file is written](bugs/installed-private-map-stale.md). The real kernel makes those copies unseen.

| option | why not |
|---|---|
| Judge by the bytes | A store may leave them as they were. `file_splice` does just that, and so does the idiom that forces a copy. It gave a wrong answer or a needless stop either way |
| Ask the real kernel, by `pagemap` or a real `vmsplice` | The answer depends on swapping, merging, parking and snapshots |
| Protect all pages after every `fork` | It added a third to each `fork`, for the few programs that ever need it |
| Protect them in programs that import `vmsplice` | It misses static programs and `syscall` |
| Begin again with only the pages in doubt protected | Each new page is another attempt, `mremap` brings in pages with no history, and a run that is watched in part must agree with one that isn't |
| Use the kernel's [watch on files](bugs/store-dated-late.md) | Its faults end a counted thread's slice, so a hint would change digests |

**The choice.** The first time that a host needs such an answer, the run begins again, as it does [to meter a host](automatic-counting.md), with all of that host's private pages watched. No answer is ever given without the watch, so there is one rule and no doubt.
The shim serves the faults beneath the translator and the kernel, as it does for parked pages. So the watch changes no digest, and a sweep's worker keeps it for later seeds. The trace records the need, and the manifest lists those hosts for replays of one host, which can't begin again.

**Real mappings.** An earlier attempt ran out of them, and had two causes. It forgot stores when it closed pages, so it couldn't close them: now what has had a store and what is open are two sets, and all pages close at 4,096 open runs.
And Linux never joins two pieces of a mapping that each had their first store apart, so each large mapping of zeros now gets one store before it is split. A private mapping of a file gets none, so one with over some 60,000 separate written pages can still need a higher `vm.max_map_count`.

**Cost.** Other hosts pay one test for each real change of a mapping, and for each fault. A watched host can't be packed, and pays a signal and an `mprotect` for each page that it writes, anew after each `fork`. Its run's past is computed twice.
