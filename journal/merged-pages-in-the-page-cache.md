# Merged pages in the page cache

**The problem.** [Merged pages](equal-pages.md) are a mapping of a file. Linux calls them spare, and evicts them while idle private pages stay, so a run that was short of memory [crawled](bugs/merged-pages-thrash.md). Nothing cheap tells which of them are in use.

The figures are single runs of a debug build, on a loaded machine. 100 hosts have 300 MiB of merged pages. In the first case those are in use, and 600 MiB of private pages are idle, in 640 MiB. In the second they are idle, and 50 MiB of private pages are in use, in 380.

| option | first | second |
|---|---|---|
| 0.11.0 | crawled | 2.1 s |
| Count them as taken | not built: a run whose merged pages are idle or dead would be given up | |
| Keep one page free for each major fault | 26 s: 44,000 pages had to be missed first | |
| Keep room for all of them, which fades over four minutes | 3.8 s | 5.5 s, and it went on parking pages that were in use |
| **Keep room for all. Parked pages that keep coming back take it away, and major faults win it back** | 5.6 s, 1 fault | 3.2 s |

That room only moves the point at which parking begins, and never the one at which a run is given up.

**Giving up.** The merged pages must not fit, must have come back four times over or for a minute, and their faults at 100 µs each must outweigh twice the guests' own time. The true wait was not used, since it grows with the machine's other load.
The minute came second: on a busy disk a run made only 79,000 faults in 140 s, and would have crawled for ten minutes first.
The guests' faults are read only while the merged pages may not fit, in at most a fiftieth of one processor.
