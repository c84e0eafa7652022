# An independent test of the engine

A tester who had written none of it read the last changes to the engine, the runner, the kernel, the shim and the translator, and aimed a script at each.
The aim was a second digest, a lost failure, a hang or a false failure. The build was a development build, on a machine with a load of about 200, and the old build was `4fcbed2e`.

*All modes* means eight runs and two replays with one digest: strict lockstep, four workers, `--disturb` alone, packed and with no fast path, and three that save or begin at snapshots.

| what was tried | result |
|---|---|
| CPU timers on native services: beside spinning, polling and counting threads, on a host that is counted already, on another process, and across a power cut. Most printed `/proc/stat` as they went | all modes agree |
| a relay that ran on after `cpu_budget` | all modes agree, so real time decided nothing. But **a failure was lost**: with a budget of 20 s, a polling job that aborts after 24 s failed, and one that aborts after 36 s passed. The old build stopped that by name. [The rule is gone](bugs/working-relay-has-no-result.md) |
| a loop that forks a slow child for ever, so that each stretch is excused anew | given up after 56 s of CPU, where the old build took 50 |
| `SIGSTOP` of up to half a second, 30 to 60 times in a run: to the engine, to the guests and to both, beside a neighbour that takes the ticks | the digest of a run that was never stopped |
| a named error before another region fills the memory, with CPU timers | all modes agree. A forked sweep stops in all six seeds |
| 40 seeds with several kinds of failure: plain, screened, packed, forked, and forked and packed. The last three also on a cluster of three workers | equal digests and failures among the forked, and among the others. Two sweeps with overlapping seeds, and a hunt, came to their ends |
| a partition and a total loss that meet a queue before an edge | all modes agree, and the links keep their promises. The packets compared have the fates that they have with no edge |
| `fmodl`, `remquol` and `logl` in three counted threads, with signals | all modes agree, and the sums are the real processor's |
| Node.js that generates code and overflows its stack, counted and not, with [smaller caches](smaller-caches.md) | all modes agree, and so does the build before that change |
| `.ssh`, `.env`, another user's private folder and a private project, as root and as a user, under two umasks | none is refused, and the two users get one digest |
| Tidelock's own private entries | **refused**: a cluster's folder, which [another test](bugs/own-private-files-refuse-runs.md) found too, and a new parent of the cache under `umask 077` |

No run had a second digest or hung. Not tried: a real stall of a virtual machine, a processor of another make, and a file system without labels.

## The parent of the cache

It is hidden only while it holds nothing but Tidelock's folders, so no fixed label is right for it. A label was built, and taken out: once another program has used
a private `~/.cache`, the label misleads, and the folder is refused from then on. To make it as open as the folder above would overrule the umask. It stays a known bug, `tests/known_bugs/core/new-cache-is-refused`.

## Tests that had become weaker

A CPU timer now has a native host counted, and the fuzzers draw such timers.

- The golden run of random calls was native for only 6.5 ms. Of 72 hosts that make one batch each, 70 draw no timer, so these were added. They make 51,000 calls.
- The self-comparison kept six native seeds in seven from those timers, but nothing checked that they stayed native. That is now checked, and it has 360 seeds for 300.
- No test had held the part of P147 that the relay's rule gave up. One does now.
