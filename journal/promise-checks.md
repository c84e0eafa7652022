# Checks of the promises

Every run of [the promise check](../tests/promises/README.md), against [the list](../tests/promises/promises.md), by somebody who didn't write the code.
The seeds were chosen before the first run, and no run is left out.
A bug that is called open here was open at that commit. Only [the README](../docs/known-issues.md) says which are open now.
The machine had 32 cores and a load of 100 to 900, so times are long, and fewer faults fit into a run than on a quiet one.

## The fleet

*Runs* were fetched and compared with a plain `run`, or had their digest compared if they were screened. *Requests* are the probe's, through single gateways.

| commit | seed, seconds, nodes | faults | runs | requests | took | result |
|---|---|---|---|---|---|---|
| `0a6bfe8` | 100, 60, 3 | all but a full store | 2,716 | 8,181 | 10 min | can't tell: nothing was broken, but one sweep ended before the faults did |
| `0a6bfe8` | 1, 1200, 3 | all | 6,549 | 28,758 | 37 min | **P52** broken, by a link that was cut for Ceph's ports |
| `0a6bfe8` | 2, 1200, 5 | all; it didn't get as far as that cut | 6,887 | 40,168 | 38 min | nothing broken, but P36 wasn't tried: see below |
| `0a6bfe8` | 3, 420, 3 | A | 2,800 | 12,909 | 16 min | **P52** and **P54** broken, by the same cut |
| `bd070e5`* | 3, 420, 3 | A | 3,000 | 19,730 | 11 min | all held |
| `bd070e5`* | 4, 420, 5 | B | 3,554 | 18,237 | 11 min | **P52** broken, by a link that was cut for the OSDs' own ports |
| `bd070e5`* | 7, 60, 5 | C | 2,600 | 13,458 | 6 min | all held, P36 too |
| `bd070e5`, with the fix for the OSDs' ports | 4, 170, 5 | D | 3,400 | 15,300 | 11 min | writes resumed after each of six cuts, but **P43** broken, by `sweep --verify` |

\* Built before it was rebased: `2964ba0` with the seven fixes to the store and to sweeps that end in this commit.

- A: `--only store_power_cut,store_one_link,worker_power_cut,queue_lost_while_detached`, before there was a `store_one_link_for_replicas`.
- B: `--only store_one_link,store_power_cut_of_all,store_old_disk,store_empty_disk,content,folder,worker,submitter`.
- C: `--only queue_lost_while_detached,worker_kill`. This seed was added once seed 2 had missed P36.
- D: `--only store_one_link_for_replicas,store_one_link_for_ceph,store_restart,worker_kill`.

**One answer was wrong.** In the last run, `sweep --seeds 1..800 --verify` ended with "361 seeds": it left out those of which nothing was stored yet. It needs no fleet:
after `--seeds 1..3`, `--seeds 1..9 --verify` said "3 seeds: 3 passed" and exited with 0. That came with the fixes before `bd070e5`; `0a6bfe8` and `b49ecbf` run all nine.
[That is fixed](bugs/verify-skips-new-seeds.md).

Nothing that had been confirmed was lost. The other two finds are about time, and load doesn't explain them: after every plain cut, writes had resumed within 18 s.

- With ports 3300 and 6800 to 7300 cut between two nodes, no write succeeded in 85 s, and `store status` exited with 0, 116 times out of 116.
  [That is fixed](bugs/firewall-stalls-store.md): afterwards writes had resumed within 17 s, in six cuts out of six.
- With that fix, and only 6801 to 7300 cut, writes still stalled for as long as the cut lasted, in two cuts out of two.
  Once every port of the OSD was tried, they resumed in three cuts out of three.

## The judge can fail

| commit | seed, seconds, nodes | `--only` | broken |
|---|---|---|---|
| `b49ecbf` | 11, 420, 3 | `store_replace_on_status,store_wake_at_gate,store_one_link,queue_lost_while_detached,content,folder,worker` | P2 (a committed map was replaced), P31 and P50 (confirmed runs and objects were lost), P36, P43, P45, P52, P54 |
| `b49ecbf` | 12, 200, 3 | `store_full,content` | P41 (a reused store got runs of the old files), P55 (a full node that restarted gave no results) |

The rules about damaged and copied stores (P47), and the power cuts of a folder, found nothing there. They have been seen to fail only on planted answers.

## What these runs changed in the check

- Seed 2 was judged "all held", though each of its three tries to detach a sweep had met an outage. The check now tries until one is detached, and can't tell without one.
- `store status` may not exit with 0 all through a stall of every write. Seed 3's record was judged again by that rule.
- One false answer was planted in an event that was already wrong, and so counted as missed. It now goes into a right one.

## The other promises

With new programs, at `0a6bfe8`. Nothing was broken. Nor at `bd070e5`, in the 63 scenarios again and in 18 more random ones.

| promises | what was tried |
|---|---|
| P12, P13, P15, P16, P20, P23, P24 | 22 random scenarios of a program with threads, timers' signals, spins, generated code, x87, `sendfile`, mapped and synchronous files, under crashes, cuts and chaos, native and counted. Each ran on one worker, disturbed on three, in strict lockstep with no fast path, and packed, with one digest and the same files. Each verified, and one host replayed alone |
| P12, P13, P15 | Python with SQLite, Node.js and Go, with chaos and crashes: 3 seeds in the same four ways. 11 runs agreed, and a disturbed one was stopped after 100 s, while still advancing |
| P21, P22 | In those 22, every datagram was timed by the guests' clocks, and some 60,000 packets were held to their links' rates, apart from `verify` |
| P25, P27 | 44 calls, with each of 32 flags or values, against Linux 7.3. Of 1,408 answers 21 differed, none by taking a flag that Linux doesn't know. Most are a matter of Linux's version or build. Not run on 6.1, and open to doubt: `RWF_NOWAIT` lets a buffered write through, `MAP_SHARED_VALIDATE` refuses the bits of a huge page's size, and `socket` gives another errno for one bad type |
| P25, P57, P58, P59 | 63 scenarios with a known verdict: forbidden lines through 20 kinds of write, link and rename, failures before, under and after faults and restarts, wrong histories, and named stops in children and probes. All 63 were right |

## Again, after the last fixes

At `e625ede`, side by side and as root, under a load of 44 to 530. The seeds were reserved beforehand, and there were no other runs.

| seed, seconds, nodes | faults | runs | fetches | requests | took | result |
|---|---|---|---|---|---|---|
| 5, 900, 3 | all; 21 episodes in the store | 4,600 | 7,431 | 36,313 | 25 min | all held |
| 6, 900, 5 | all; 23 episodes in the store | 4,004 | 7,227 | 50,859 | 26 min | all held |

No promise was broken in the fleet. Each run met a full store, a power cut of all nodes, an emptied queue under a detached sweep, and both cuts of Ceph's ports.
Each judge caught 24 of 24 planted answers.

### By hand

New programs against the newest fixes, at the same commit. They found five bugs, which are open. One of them passes a run that should fail.

| fix | what was tried | result |
|---|---|---|
| [new seeds](bugs/verify-skips-new-seeds.md) | `sweep --seeds 1..9 --verify` on a store of 1..3 | nine seeds, which verify |
| [format 4](bugs/holes-take-hours.md) | 119 changes of a byte, of a length or of the place of zeros, each sparse and dense, under `verify`; 20 of them under `replay` and `diff`; 42 damaged archives under `fetch` | each was seen. Sparse, dense and fetched copies agree, and format 3 still verifies |
| [shared code](bugs/rewritten-shared-code.md) | 136 cases: 32 ways to write a `rdrand` into code that has run, in shared and private views of a file and of a memfd | 60 gave one answer twice, and 76 stopped by name, 12 of those at a call that isn't supported. The other 124 ran harmless new code rightly |
| [`recvmmsg`](bugs/batch-loses-bytes-to-reset.md) | 324 cases of TCP and Unix sockets, with resets, closes and stops, against Linux 7.3 | all equal. Of two native runs, one printed only 318, which were equal too |
| [probes](bugs/probe-blames-server.md) and [finished jobs](bugs/finished-job-reruns-step.md) | 17 scenarios | no probe's reason became its server's. But [a failed cleanup hides an assertion](bugs/cleanup-hides-assertion.md), [a job that gives up with 0 can stay down](bugs/quiet-job-stays-down.md), and [a quick retry reruns a step](bugs/quick-retry-reruns-step.md) |
| repairs of [batches](bugs/batch-half-repaired.md) and [under any policy](bugs/repair-only-screens.md) | 34 rounds of random damage, repair, `collect` and `verify`; 10 of them with real batches | each ended with a store that verifies. In five, [finished seeds came back as only screened](bugs/repair-drops-trace.md) |

### Two changed tests

- **`random_threads.c` handles `SIGPIPE`: right.** Linux 7.3 raises it for a write that is linked behind a plain read or a timeout, and whose descriptor has since become a broken
  pipe's or socket's. So the old program could rightly die, and the handler puts the signal into what is compared. Behind an `IOSQE_ASYNC` request Linux raises none, [but we did](bugs/linked-write-sigpipe.md).
- **`0910a51` counts only the reads of `ld.so.cache`: as strict.** With and without it, exactly one read of that file is struck, and the test still needs one. That read gives exit 2 at `0a6bfe8`, and 4 now.

## On the final code

At `06e88ba`, as root, under a load of some 110 to 200. The seed was chosen beforehand, and there was no other run.

| seed, seconds, nodes | faults | runs | fetches | requests | took | result |
|---|---|---|---|---|---|---|
| 8, 240, 3 | all; 6 episodes in the store | 1,600 | 2,988 | 16,395 | 8 min | all held |

The judge caught 24 of 24 planted answers. The run was short: it met a full store, a power cut of all nodes and an emptied queue under a detached sweep, but neither cut of Ceph's ports.

Of the five bugs above, two are fixed, and their old scripts now exit with 0: [the failed cleanup](bugs/cleanup-hides-assertion.md) and [the job that stayed down](bugs/quiet-job-stays-down.md).
Three are still open: [the quick retry](bugs/quick-retry-reruns-step.md), [the repair that only screens](bugs/repair-drops-trace.md) and [the linked write](bugs/linked-write-sigpipe.md).

New programs against the last two fixes found three more, which are open. One of them passes a run that should fail.

| fix | what was tried | result |
|---|---|---|
| [stacks](bugs/stack-not-grown.md) | 14 calls at six kinds of place below a `MAP_GROWSDOWN` mapping, and five reads below a main stack, against Linux 7.3 | all 89 results and errors were equal, with one digest in four ways of running. But [a stack grew too far](bugs/stack-grows-ahead.md), as it did before |
| [cleanups](bugs/cleanup-hides-assertion.md) | 8 scenarios, before and after the fix | three that passed wrongly now fail. Three still pass, since [the cleanup raises an exception or is slow](bugs/cleanup-replaces-assertion.md) |
| [each process's error](bugs/quiet-job-stays-down.md) | 12 scenarios, likewise | three jobs that stayed down are started again. One that gives up with 0 after the fault still isn't, [as recorded](bugs/finished-job-reruns-step.md). Two [steps are run again for a tolerated error](bugs/tolerated-error-reruns-step.md), one of them only since this fix |

The two tests that these fixes changed were read, and like cases were tried on the binary:

- **`below_a_stack`: as strict.** Linux lets such a buffer be filled, so the old case asked for a stop that is no longer needed. The new one asks for success there, and for the same stop at a `uname`.
- **`services.rs`: one expectation is given up, rightly and openly.** It wasn't wrong. Its fix passed a real assertion and was undone, and the case is now [a known bug](bugs/earlier-command-blamed.md),
  whose script exits with 0 at `e625ede` and with 1 now. The other three expectations are kept, and four are new.

## The reproductions, and the full Driftnet

At `cebcdd4`, unchanged, by somebody who had written some of the fixes. All 80 reproductions of older defects pass. Of the 177 that were written for `b49ecbf`, 172 pass, none fails,
and five can't tell:

| reproduction | why not | what stands in for it |
|---|---|---|
| `native-xbegin` | this processor has no RTM | [a test of the patched byte](bugs/native-xbegin.md) |
| `rerun-waits-forever`, `shrink-result-unconfined` | their source of nondeterminism now [stops the run](bugs/segment-selector.md) | the tests of [the one](bugs/rerun-waits-forever.md) and [the other](bugs/shrink-result-unconfined.md) |
| `layout-link-escapes` | its control needs [another hole](bugs/image-names-file.md) | a test of the same shape with a bind, which fails at `b49ecbf` |
| `read-error-fails` | its injected error now strikes another thread first | [a test](bugs/read-error-fails.md) that strikes each of the two |

`cargo xtask hunt` found the full Driftnet's stall in its first run, which replayed identically on 1, 8 and 32 workers, and in strict lockstep with no fast path.

## Once more, before the last known bugs were taken up

At `70253bb`, as root, one after the other, under a load of 10 to 160. The seeds were chosen beforehand, and there were no other runs.

| seed, seconds, nodes | faults | runs | fetches | requests | took | result |
|---|---|---|---|---|---|---|
| 13, 420, 3 | all; 12 episodes in the store | 2,604 | 4,364 | 21,748 | 12 min | all held |
| 14, 420, 5 | all; 9 episodes in the store | 2,200 | 3,990 | 33,895 | 13 min | all held |

Each judge caught 24 of 24 planted answers. Both runs met a full store, an old disk, a cut of Ceph's ports and an emptied queue under a detached sweep.
Only the first met a cut of the OSDs' ports, and only the second a power cut of all nodes.

### The fixes that only their authors had attacked

| fix | what was tried | result |
|---|---|---|
| [`fnstenv`](bugs/fnstenv-taken-for-number.md) | four more encodings, native and counted | **P14** broken: three showed the real processor. Two are fixed. The third is followed by two zeros, which count as data |
| [a backup's mark](bugs/foreign-disk-wins.md) | an unmarked backup of an earlier store, copied over a folder that has the new store's mark | **P2** broken: it passed for an old disk. Fixed |
| [half a line](bugs/copied-half-line.md) | 19 ways to put a forbidden line together | **P57** broken: four passed, in which a copy ends a new line, or an old line is cut short or overwritten. Fixed. Two more consist only of copies, which don't count |
| [terminals](bugs/terminal-flow.md) | 150 random series of eight requests, against Linux 7.3 | **P27** broken: 44 differed, in packet mode. Fixed |
| [a disconnect](bugs/disconnect-owes-nothing.md) | all 216 series of three out of six calls, likewise | **P27** broken: two counts were too low. Fixed. Linux 7.3 also refuses `listen` after a refused `connect`, which was not run on 6.1 |
| [process 1](bugs/init-open-to-all.md) | five calls on each of 60 paths, likewise | **P27** broken: `mountstats` could be read. Fixed. The folder `ns` can still be listed, and `access` denies `maps`, which only `open` does on Linux |
| [a worker's cache](bugs/worker-cache-shared.md) | only read: every way from a cache to a guest or a store | nothing |

And 3,719 random networks showed [a bug of TCP](bugs/keepalive-acknowledges.md) (**P24**), which is fixed.

The four examples that [were tightened](bugs/loosened-examples.md) are each stricter than at `b49ecbf`. iperf3's three patterns match a part of what they did. nginx has one more check.
Redis's client has less time. And the check of overload's third step has moved to the scenario, which the calm run includes.

## By the authors of the last changes to sweeps and to the store

These three are **not independent:** each was run by whoever wrote the change, on a build from before it was rebased.

| change | seed, seconds, nodes | faults | runs | fetches | requests | result |
|---|---|---|---|---|---|---|
| [marks](bugs/stalled-write-of-old-files.md), `946bf53` | 21, 120, 3 | all; the store's only episode was being full | 1,600 | 2,614 | 10,015 | all held, and 21 of 21 planted answers were caught |
| the store's hold, `166dad5` | 22, 120, 5 | all | | | | all held, by its author's word |
| the same | 23, 180, 5 | only the store's | | | | all held, by its author's word |

No record of the last two was at hand.

### Marks, attacked by somebody else

| what was tried | result |
|---|---|
| layers lost with their witnesses, then a hunt, `collect`, or rot | **P31**, **P43** and **P47** broken: [a failure was forgotten, a run deleted, and rot not named](bugs/unlisted-run-forgotten.md). Fixed |
| a changed file, with a layer that can't be confirmed | **P41** broken, [by `--detach`](bugs/detach-trusts-layer.md). Fixed |
| forged layers | [any number of runs](bugs/layer-asks-any-work.md), and [any seed](bugs/layer-names-seed.md), which are fixed |
| readers that wait for each other | [a submitter could hang](bugs/reader-holds-layers-lock.md). Fixed |
| a run of three hosts, with 12 GB of holes, lone bytes in them, and 1.2 GB of one letter | it was stored, fetched and verified. One with as many holes from `70253bb` [needs its own build](bugs/zeros-take-time.md) |
| a store of 40 runs from `70253bb` | the same results, and it verifies |

Two changed tests were read:

- **`first_failure` skips undecided runs: stricter.** It must now find a run that really failed, and a hunt that has none fails the test.
- **The forger keeps an archive's new flag: as strict.** It takes the old archives that it did, and without the change it would not reach the manifest of a new one.

## After the last known bugs were taken up

At `9a5585b`, as root, side by side, under a load of 35 to 145, by somebody who wrote none of the code. The seeds were chosen beforehand, and there were no other runs.

| seed, seconds, nodes | faults | runs | fetches | requests | took | result |
|---|---|---|---|---|---|---|
| 15, 240, 3 | all; 8 episodes in the store | 1,800 | 3,168 | 15,865 | 8 min | all held, and 24 of 24 planted answers were caught |
| 16, 240, 5 | all; 6 episodes in the store | 1,604 | 3,317 | 31,849 | 9 min | all held, and 24 of 24 planted answers were caught |

Both met a full store, a power cut of all nodes, an old disk and an emptied queue under a detached sweep. Only the second met empty disks in the store, and a cut of the OSDs' ports.
They were short, and neither met the cut of all Ceph's ports.

**They missed a bug,** as all earlier checks had. CI later found that [an OSD can wait for a monitor that is paused in their handshake](bugs/half-met-monitor.md) (**P52**).
That takes some forty such pauses, and a run of the check has a few.

The reproductions ran unchanged. All 80 of older defects pass. Of the 177, 171 pass, the same five as above can't tell, and **one failed:** `explain-denies-failure`.
[Its bug](bugs/explain-denies-failure.md) isn't back, and it failed at `70253bb` too, in one try. It gives `explain` 2 s of core time, which is about what that needs on a busy machine.

But its scenario shows another bug. With `--core-time 2s`, `explain` twice left out the pause that the failure needs, exited with 0, and didn't ask for more time.
With seven other budgets from 1 s to 20 s it named the pause. No line that it printed was false. [That is fixed](bugs/explain-silent-on-time.md), by `d3fa515`.

## With every kind of fault

Most runs above ended before some kinds of fault had had their turn. Since `fb8b5c7` faults go on until each has, and a record that lacks one can't tell.
Only `store_long_outage` must still be asked for, and was not.

At `fed6ba2`, as root, one after the other, under a load of 17 to 240, by somebody who had written none of that code. The seeds were chosen beforehand, and there were no other runs.

| seed, seconds, nodes | faults | runs | fetches | requests | took | result |
|---|---|---|---|---|---|---|
| 17, 420, 3 | all 46 kinds, in 801 s | 3,416 | 6,192 | 38,366 | 20 min | all held, and 24 of 24 planted answers were caught |
| 18, 420, 5 | all 46 kinds, in 1,041 s | 4,202 | 6,991 | 54,038 | 23 min | all held, and 24 of 24 planted answers were caught |

Each run cut one link wholly, one for all Ceph's ports and one for the OSDs'. Each time a node stood aside, and writes went through 15 s after the cut at the latest.
All 102 power cuts lost what wasn't synced.

### The examples and the corpus

At the same commit, with seeds from 1 on. That took 11 min on three cores, and 6 more for LMDB's bug.

| | runs | result |
|---|---|---|
| 20 scenarios of the examples under chaos: 20 seeds each, but 4 to 10 of the five dearest. Driftnet's is the small one, with its fix | 338 | all passed |
| the 20 controls: 60 seeds under chaos, and 15 with their own faults | 1,500 | 1,495 passed, and none was undecided |
| the 20 bugs under chaos, Driftnet's small stall and Redis's lost writes | | all were found: LMDB's at seed 2,347, and the others by seed 255 |

The five failures are libraft's, and of [its known kinds](../bench/corpus/README.md#the-controls-own-bugs): two crashes under `sendSnapshotGetCb`, one in `refsDecr`, and two segments past a snapshot.

### The fixes that nobody else had attacked

| fix | what was tried | result |
|---|---|---|
| [old lines](bugs/packed-line-makes-ready.md) | 34 ways to keep a line of readiness and repeat it, each for a server that hangs and one that doesn't | **P57** broken: three that hung passed, two by a pattern such as `.` and one by an early mapping. [Fixed](bugs/checked-line-makes-ready.md) |
| [another build's trace](bugs/older-trace-called-damaged.md) | three damages to each file of a run and of a store, from three builds | **P47** broken: in an older build's store, 72 of 84 were not reported. Fixed |
| [a packed run's error](bugs/pack-error-unconfirmed.md) | 52 pairs of a wild pointer and its neighbour's reaction, packed and unpacked | all digests and verdicts were equal. **P18** broken: twelve [listed a file that the run hadn't used](bugs/given-up-attempt-inputs.md). Fixed |
| a load of `ss`, and the second simulation | 29 sequences, and six uses of a disguised `rdrand` | none had two digests. **P12** broken: if the value named a file, `replay` said `different`. Gone with the second simulation, in `d869707` |
| [gdb's library](bugs/preload-path-split.md) | 14 names for TMPDIR | **P70** broken: with two, [gdb looked in the wrong folder](bugs/sysroot-path-cut.md). Fixed |

Also tried, and held: a bundle in a root with only the binary and its libraries (P19), a sweep after a screening (P46), a folder that fills up at three points (P55), four outputs that exist (P69), and adding a crash (P90).

## What the fixes did to ordinary users

`28b8f09` was compared with `fed6ba2`, by somebody who had written none of the code, under a load of 150 to 660.

The examples under chaos (318 runs), the corpus's controls (1,500) and the searches for the 22 bugs had the same verdicts and signatures in both builds, seed for seed:
only libraft's five failed, and every bug was found. LMDB's was tried only at its known seed. All digests differ, as they must when the layout of plans and records changes.

Some 95 new scenarios ran for one to six seeds each, and two for 30. They have Redis, PostgreSQL, nginx, etcd, memcached, gunicorn, Flask, supervisord and runit, and servers and clients in Python, PyPy, Node.js, Java, Go and Rust,
with restart policies, shell wrappers, logs and `prints`, under chaos or faults of their own. Over half ran on both builds.

| looked for | result |
|---|---|
| a correct system that doesn't pass | [clients in Go, Node.js and Rust that had lost their server](bugs/lost-server-called-defect.md) were undecided. Fixed. Redis also failed in some seeds; in the one that we read, it refused its damaged append-only file. With snapshots instead it passed |
| readiness, with some 20 ways to follow, show, trim, archive or ship an old log | all passed |
| defects planted in seven servers | none passed that was reported. In two runs of six, the `asyncio` server printed nothing, and passed. In one of those it did meet its defect: Python reports a task's exception only when it collects the task |
| 15 runs on one worker, replayed on eight | all were equal |
| a run that is many times slower | a daemon that polls, by 4 to 6 times in C, Java and Python, and 15 in Bash. A program that [syncs a mapped file](bugs/sync-moves-mtime.md) of 64 MiB, by 18. Both are recorded costs of fixes |

### After the rule for reports on any descriptor

`1708787` had the same verdicts and signatures as `28b8f09` in all 2,389 runs of the examples, the controls and the searches.

Both also ran 83 new scenarios of correct programs for one seed each: Flask, gunicorn, aiohttp, `multiprocessing`, `concurrent.futures`, Express with winston and pino, servers in Go and Rust, pytest, `unittest` and `node --test`.
The servers log handled failures to a file or to stdout, or send them in a reply. They ran under chaos, got `SIGTERM`, or exited for a lost database.

| looked for | result |
|---|---|
| a correct system that no longer passes | [a stack in a reply, and a `KeyError` in a file](bugs/handled-stack-elsewhere-blamed.md), before an exit with 1. Fixed. Node.js's `TypeError` and Go's recovered panic in a file [are undecided](bugs/handled-traceback-blamed.md) then, as on stdout. So is a `KeyError` that a server itself logs on stdout as `Unhandled exception in`, even if it runs on |
| a defect that passes by a phrase in its text, in ten small programs | five passed. [Three are fixed](bugs/defect-quotes-error.md), and [two are open](bugs/own-words-quote-error.md) |

## After generated code was translated

At `28b8f09`, as root, one after the other, under a load of 140 to 740, by somebody who wrote none of the code. The seeds were chosen beforehand, and there were no other runs.

| seed, seconds, nodes | faults | runs | fetches | requests | took | result |
|---|---|---|---|---|---|---|
| 19, 420, 3 | all 46 kinds, until 1,351 s | 4,200 | 7,360 | 43,258 | 36 min | all held, and 24 of 24 planted answers were caught |
| 20, 180, 5 | E | 2,404 | 2,868 | 14,270 | 9 min | all held, and 21 of 21 planted answers were caught |

- E: `--only store_old_disk,store_wake_at_gate,store_replace_on_status,worker_kill,submitter_kill,content`. It was meant to have every kind, and was cut down before it began, for lack of time.
  So at this commit five nodes met no cut link, no power cut, no full store and no fault of the queue.

The list has gained P96 to P109, which the documents have promised since `fed6ba2`. The fleet doesn't try those.

The reproductions ran unchanged, under a load of 20 to 190. All 80 of older defects pass. Of the 177, 171 pass, the same five can't tell, and **one failed:** `explain-denies-failure`, as at `9a5585b`.
Its scenario was then explained eight times, with 1 s to 20 s of core time. Seven named the pause. One, with the script's 2 s, didn't, and said that a fault may be missing and that it needs more time.

[The fuzzers](bugs/fuzz-claim-stale.md) found nothing, and [two tests](bugs/tests-that-could-not-fail.md) were made stricter.

## After the fixes to reports and verdicts

At `9187024`, as root, side by side, under a load of 24 to 800, by somebody who wrote none of the code. The seeds were chosen beforehand, and there were no other runs.

| seed, seconds, nodes | faults | runs | fetches | requests | took | result |
|---|---|---|---|---|---|---|
| 24, 300, 5 | all 46 kinds, until 970 s | 4,400 | 7,221 | 55,852 | 25 min | all held, and 24 of 24 planted answers were caught |
| 25, 300, 3 | the store's 21 kinds, until 1,093 s | 5,000 | 6,343 | 40,760 | 24 min | all held, and 19 of 19 planted answers were caught |

The reproductions ran unchanged. All 80 of older defects pass. Of the 177, 171 pass, the same five can't tell, and **one failed:** `explain-denies-failure`, as before, under a load of 75.
The script keeps only the first line of the answer, so the cause is inferred: its scenario was then explained seven times, and named the pause with 1 s to 10 s of core time. With 0.5 s it didn't, and asked for more.

A hunt found the full Driftnet's stall in its first run, which verified, and replayed identically on 1, 8 and 32 workers, and in strict lockstep with no fast path.
Under chaos, all 159 runs of the examples passed, and 759 of the controls' 760: the other is libraft's known crash in `refsDecr`. All 22 bugs were found, LMDB's at its known seed.

**Not run:** `store_long_outage`, any fault but the store's with three nodes, and anything at a later commit.
Those include the changes to [a failing monitor's store](bugs/damaged-monitor-loops.md), to pages after a fork, and to the controls of processes that give up.

Afterwards the same check was run once at `1e2897d`, which has the final code of the store, on three nodes, with seed 26 and 120 s. It had old and replaced disks, pauses at the gate, killed workers and
submitters, and reused or damaged stores. All held, over 2,603 runs and 8,718 requests, and 21 of 21 planted answers were caught. At `49ea4ce` all 80 older defects pass, and so do 172 of the 177,
`explain-denies-failure` among them. The same five can't tell. These runs were started by the author of `49ea4ce`.

## With every kind of fault, on three nodes and on five

At `c85701a`, as root, side by side, under a load of 80 to 400, by somebody who wrote none of that code. The seeds were chosen beforehand, and there were no other runs.

| seed, seconds, nodes | faults | runs | fetches | requests | took | result |
|---|---|---|---|---|---|---|
| 27, 300, 3 | all 46 kinds, until 1,077 s | 2,400 | 5,253 | 34,223 | 27 min | all held, and 24 of 24 planted answers were caught |
| 28, 300, 5 | all 46 kinds, until 1,262 s | 3,400 | 6,166 | 59,826 | 35 min | all held, and 24 of 24 planted answers were caught |

P96 to P109 and six of the newest fixes were attacked with new programs, at the same commit. The list has gained P110 to P119. Only what the table says was tried of those.

| promise | tried | result |
|---|---|---|
| P96, P97, P99, P100 | 11 failures beside a failing disk, 19 wrappers, 10 reports beside a harmless one, 12 uses of an old line | held |
| P98 | 20 threads, tasks and handlers in four languages | **broken** by three. [Fixed](bugs/library-report-passes.md) |
| P101, P102 | 7 launchers, and 13 jobs of up to 990,000 rounds | held |
| P103 | 14 ways to hide or make `rdrand` and its kin, run twice | held. Only one vendor's processor was at hand |
| P104, P112 | 5 sweeps of a stranger's store with damaged records, and 6 resumed hunts with `--like` | held |
| P105, P114 | 4 forged files, and honest ones of dwz | **broken** by three. [Fixed](bugs/section-disguised-for-gdb.md). gdb 13 itself can't read what `dwz --dwarf-5` makes |
| P106 | another build's run and store, with each reader, and with damage in each of the run's files and each of the store's folders | held |
| P107 | four nodes of 1 to 50 GiB, one of which then grew to 200 | held: each asked for a weight of 1 |
| P108 | 22 changes to each of 4 kinds of lent page, natively and simulated | held. Four stopped by name, at `/proc/self/mem` |
| P109 | budgets of 1 ms to 4 s | held |
| P110 | 17 ways to log a stack, and 11 of catching one | **broken** by eight: [three ways are fixed](bugs/unheard-log-passes.md), and two that log line by line and three kinds of `except` are left to the later fixes to reports |
| P57, P58 | 12 messages that quote an error | **broken** by seven. [Six are fixed](bugs/defect-quotes-error.md), and a `TypeError` in a program's [own words](bugs/own-words-quote-error.md) is open |
| P27 | 380 calls with a range beyond user space | **broken.** [Fixed](bugs/message-from-beyond-user-space.md), but for a range that only ends there |
| P64, P115 | 5 loops that a wild pointer causes in a metered pack | **broken** by one. [Fixed](bugs/metered-worker-never-charged.md) |

The cases of a `.dwp`, a `.gnu_debuglink`, a build id and CTF in `nor_does_one_in_a_separate_file_whose_symbols_are_still_read` had never been seen to fail. Each was built by hand, and lost the `?` that the test demands:
the first three with a gdb that didn't load our library, and the last with a binary in which the section's name was changed.

**Not run:** `store_long_outage`, the older reproductions, and anything at a later commit. The fixes in the table are by the author of this check.

## After the stamp, the seal and the scrubs

At `0698d1e`, as root, two at a time, under a load of 45 to 490, by somebody who wrote none of the code. **No promise was broken.**
For lack of time the 46 kinds of fault were shared out, so that each had its turn in at least one run. Seeds 29 and 30 were chosen beforehand. Seed 31 was added while they ran, for the four kinds that both left out. There were no other runs.

| seed, seconds, nodes | faults | runs | fetches | requests | took | result |
|---|---|---|---|---|---|---|
| 29, 240, 3 | 38 kinds, F, until 663 s | 4,200 | 6,648 | 23,929 | 14 min | all held, and 24 of 24 planted answers were caught |
| 30, 240, 5 | 8 kinds, G, until 396 s | 3,400 | 4,222 | 27,442 | 11 min | all held, and 18 of 18 planted answers were caught |
| 31, 120, 3 | 4 kinds, H, until 296 s | 2,608 | 3,399 | 17,292 | 8 min | all held, and 17 of 17 planted answers were caught |

- F: `--without store_wake_at_gate,store_power_cut_of_all,store_restart,store_empty_disk`, and without those of H.
- G: `--only store_full,store_power_cut,store_pause,store_restart,store_old_disk,store_empty_disk,store_wake_at_gate`.
- H: `--only store_cut_during_return,store_stall_at_gate,store_fail_after_return,store_two_down`.

In each run `store status` said at times that a node's copies were still being read, and the store always became whole again.

The reproductions ran unchanged. All 80 of older defects pass, and so do 172 of the 177. The same five can't tell.

A hunt found the full Driftnet's stall in its first run, with the README's digest, `69ff5a30…`. It verified, and replayed identically on 1, 8 and 32 workers, and in strict lockstep with no fast path.
Under chaos, with half the usual seeds, all 159 runs of the examples passed, and 759 of the controls' 760: the other is libraft's known crash in `refsDecr`. All 22 bugs were found, LMDB's at its known seed.

**Not run:** `store_long_outage`; with five nodes, any cut, and any fault outside the store; with three, the four kinds that F names.
The check puts an old disk back only while its node is dead, so it never tries what the stamp is for: a disk that goes back beneath a running node.

Four small fixes to how reports are heard came after `0698d1e`, and none touches the store or sweeps: [one](bugs/same-length-hides-defect.md), [two in one entry](bugs/spool-outlives-power-cut.md) and [another](bugs/strangers-traceback-hides-own.md).
Attacks on each found the next. The last one's final form has met only those attacks' programs and the tests.

## With clients that wait, and disks that hang

At `fbb7d13`, as root, side by side, under a load of 30 to 1,070, by somebody who wrote none of the code. Seeds 32 and 33 were chosen beforehand, and 34 before its run. There were no other runs of the fleet.

The check was unchanged, but had more clients and a second judge. Those clients wait up to 300 s for an answer, share registers, and list in small pages. That judge checks that the registers are linearizable,
that a listing has every confirmed object and no deleted one, and that `results` never denies a sweep's summary. It caught 6 of 6 planted answers in each record.

| seed, seconds, nodes | faults | runs | fetches | requests | took | result |
|---|---|---|---|---|---|---|
| 32, 240, 3 | all were asked for; it got through 44 of 46 | none compared | 1,439 | 59,882 | 28 min | **P45** broken: after two disks were emptied, the store was whole in some 375 s, and the limit is 300. It served meanwhile. So there was no last round |
| 33, 240, 5 | all but a full store | 4,200 | 6,680 | 51,926 | 35 min | all held, and 23 of 23 planted answers were caught |
| 34, 120, 3 | I | 5,002 | 6,078 | 294,658, mostly refused connections | 38 min | **P52** broken, by a disk that hung, and **P53** by three known bugs. The judge also names P44, for 30 workers that were started on a full disk, said so, and exited with 4 |

- I: the submitters' and the contents' kinds, and 19 new ones. For store nodes: a file system that hangs, fills or fails; a slow or flapping link; a pause of 150 s; a signal to the first process or the stamper; an old `mon` alone;
  a damaged monitor or OSD; a restart beside a dead node, and `--trust-disk`. For workers: the same disks, a slow link, and signals to their children. For the queue: a slow link, and torn files.

No answer in those records was wrong, and nothing was lost. The remedies that the documents give for the three known bugs worked.

### By hand

Three new bugs, of which two lose a finished run. `store status` exits with 0 after both.

| promises | what was tried | result | control |
|---|---|---|---|
| P3, P29, P31, P50 | A node is cut off with resets while its gateway stores a part of 8 MiB. The part's placement group takes 4,000 other writes, the node returns, and Ceph's garbage is collected at once in place of after two hours | **broken** in two tries of three: the gateway repeats its write, and a run that had verified can't be fetched, since its part ends after 4 MiB. In the third `verify` hung until the try was ended | nothing is lost without the other writes, nor in three tries with a short cut that only drops packets |
| P1, P31, P50 | A node is paused for 135 s while its gateway writes and others list | **broken:** 9 of 6,400 confirmed objects were in no listing afterwards. With a cut in place of the pause, a sweep that knew one address reported 520 seeds, of which `results` and `fetch` denied two | both hold at 100 s, and the first with a longer `tag_timeout` in the bucket's index |
| P52 | `fsfreeze` of one node's file system | **broken:** with the first node frozen, writes stalled until the thaw, after 240 s and after 120 s. With the second they resumed after 36 s, and with the third after 79 s | after 12 s, if the first node is paused |

Four more tries couldn't tell: a script lacked the store's key, a sweep through the paused node rightly exited with 4, and twice a store didn't start in 200 s under a load of 1,000.
The known bugs `memory-goes-back` and `resume-repeats-seed` still show.

All three have been worked on since: [the repeated write](bugs/cut-gateway-destroys-run.md), [the listing](bugs/long-pause-unlists-writes.md) and [the hung disk](bugs/hung-disk-stalls-store.md).
The list had all of the brief's promises, but lacked six of the documents'. They are now P120 to P125. P120 is an exception to P32 and P91.

**Not run:** `store_long_outage`, clock jumps, TLS, the new kinds on five nodes, and the older reproductions.

## Testers, and testers of each fix

At `fbb7d13`, four testers who had written none of the code each took a part: the fleet (above), the core, the clients and the operator's tools. Then eleven more each read a group of fixes, and tried to break it. A twelfth had the fixes just before that commit.
Together they showed 64 bugs on the real programs, each with a script. More than half were in or beside the new fixes, and most of those in how reports and histories are heard. Each entry says who found its bug.

- **Lost data,** now fixed: a [full file system](bugs/full-file-system-loses-writes.md), a [cut-off gateway](bugs/cut-gateway-destroys-run.md), a [long pause](bugs/long-pause-unlists-writes.md), and a [backup of a history that was given up](bugs/abandoned-backup-wrecks-store.md). Narrower cases of the second and the last are open.
- **Undone:** [a digest in written scenarios](bugs/written-chaos-other-program.md), and [taking any reader of a pipe for a relay](bugs/piped-history-blamed.md). Each let a failure pass.
- **What held:** no second digest, no early packet and no link over its bandwidth, in some 800 scenarios; and no synced data lost in 7,300 simulated power cuts.

**Every tester found something,** the last one too, so there are surely more. The two corrections after the last tester, to mapped logs and to inline programs, have met only that tester's scripts and the tests.

## After the round's last fixes

At `890a8c3`, as root, side by side, under a load of 40 to 320, by somebody who wrote none of the code. **The fleet broke no promise.** One older reproduction failed.
For lack of time the 46 kinds of fault were shared out, so that each had its turn in one run. Seeds 35, 36 and 37 were chosen beforehand. There were no other runs of the fleet.

| seed, seconds, nodes | faults | runs | fetches | requests | took | result |
|---|---|---|---|---|---|---|
| 35, 120, 3 | 18 kinds, J, until 271 s | 3,400 | 4,187 | 15,546 | 10 min | all held, and 18 of 18 planted answers were caught |
| 36, 120, 5 | 11 kinds, K, until 460 s | 3,600 | 5,178 | 30,804 | 13 min | all held, and 22 of 22 planted answers were caught |
| 37, 120, 3 | 17 kinds, L, until 432 s | 2,000 | 2,785 | 16,553 | 11 min | all held, and 19 of 19 planted answers were caught |

- J: `--only store_empty_disk,store_two_disks,store_replace_on_status,store_old_disk,store_restart,store_all_down,worker,submitter`.
- K: `--only store_full,store_pause,store_power_cut,store_wake_at_gate,store_daemon,store_bridge,content,folder`.
- L: `--only store_cut,store_stall_at_gate,store_fail_after_return,store_two_down,store_one_link,queue`.

In seed 35 two disks were emptied at once, and the store was whole 33 s later, where P45's limit is 300. That was three minutes into the run, with no full store before it and without seed 32's added clients.
So it doesn't show that seed 32's slow recovery is gone.

The reproductions ran unchanged. All 80 of older defects pass. Of the 177, 171 pass, the same five can't tell, and **one failed:** `explain-denies-failure`, as before, under a load of 100 to 170.
Its bug isn't back: `explain` named the failure, but in the case `between` the script's test for the starred pause failed. The script gives it 2 s of core time. A copy that gives it 20 s passed all its cases, in one try.

A hunt found the full Driftnet's stall in its first run. It verified, and replayed identically on 1, 8 and 32 workers, and in strict lockstep.
Its digest, `286fecff…`, isn't the README's, since its relay and client were other binaries: they were built alone, with `-p driftnet`, in another folder. With those of CI's build, a plain run of that seed gave the README's `69ff5a30…`.

**Not run:** `store_long_outage`, clock jumps and TLS; each kind on the other number of nodes, or beside the kinds of another run; the last section's 19 new kinds, its waiting clients, its second judge and its tries by hand; and the examples under chaos.

## Keepers and shelves

The check was ported by somebody who wrote none of the fleet. [Its README](../tests/promises/README.md) says which rule and fault became which. The runs were as root, on quick builds, most two or three at a time, under a load of 60 to 420.
All seeds were chosen beforehand, and no run is left out. Each result is that of the last judge. *Runs* counts results, screened ones too.

| commit | seed, seconds, nodes | faults | runs | took | planted answers caught | result |
|---|---|---|---|---|---|---|
| `7538c43d` | 40, 30, 3 | M | | 1 min | | can't tell: the check itself crashed |
| `7538c43d` | 41, 30, 3 | M | 4,200 | 9 min | 36 of 36 | **P43, P133** (7), by the first judge. The check then still followed `keepers.md` |
| `7538c43d` | 50, 30, 3 | N | 6,200 | 12 min | 39 of 39 | **P43** (3, 4) |
| `7538c43d` | 42, 120, 3 | O, until 289 s | 7,400 | 14 min | 31 of 31 | **P47, P50, P51** (1), **P44** (2), **P43** (3) |
| `422b7056` | 43, 120, 3 | Q, until 377 s | 11,600 | 21 min | 39 of 39 | **P43** (3), **P47** (4) |
| `422b7056` | 44, 120, 3 | R, until 328 s | 9,800 | 19 min | 34 of 34 | **P43** (3) |
| `422b7056` | 45, 30, 3 | S, until 229 s | 5,200 | 11 min | 34 of 34 | **P41, P140** (5), **P55** (6) |
| `422b7056` | 46, 30, 5 | T, until 169 s | 6,000 | 8 min | 29 of 29 | **P31, P43, P47, P50, P51** (1), **P43** (3) |
| `422b7056` | 39, 5, 3 | `--plant --only worker_kill` | 2,400 | 4 min | 29 of 29 | **the check was wrong:** it said "all held". The mended judge finds P47 and P50 broken, as it must |
| `86a74aeb` | 47, 30, 3 | U, until 352 s | 10,600 | 13 min | 38 of 38 | **P55** (6); all else held |

O, Q and R share out all 72 kinds that there were then. S has `content_wiped`, and the kinds that were made stricter afterwards.

- M: `fleet_rollback`, `fleet_ledger_emptied`, `keeper_restart`, `shelf_rot`, `content`, `folder`, `worker_terminated`, `submitter_kill`.
- N: both rollbacks, `content`; for keepers `torn_disk`, `skipped`, `all_etcd_lost`, `hung_disk`; for shelves `two_disks`, `full_disk`, `retired`; for workers `full_disk`, `hung_disk`.
- O: `worker`, `submitter`, `fleet_power_cut_of_all`, `shelf_daemon`; for both roles `restart`, `old_disk`, `empty_disk`, `stall`, `two_disks`, `all_down`, `power_cut`, `replace_on_status`.
- Q: `fleet_rollback`, `content`, `folder`; for keepers `cut_during_return`, `wake_at_gate`, `fail_after_return`, `lost_while_detached`, `rot`, `torn_disk`, `daemon`; for shelves `rot`, `torn_disk`, `cut_off`, `bridge`, `two_down`, `retired`, `lost`, `fail_after_return`.
- R: `fleet_ledger_emptied`; for both roles `one_link`, `hung_disk`, `full_disk`; for keepers `cut_off`, `bridge`, `two_down`, `all_etcd_lost`, `cut_from_clients`, `skipped`.
- S: `content_wiped`, `fleet_rollback`, `shelf_two_disks`; for keepers `two_disks`, `replace_on_status`, `full_disk`.
- T: for both roles `two_disks`, `power_cut_of_all`; for keepers `wake_at_gate`, `cut_during_return`, `all_down`; for shelves `old_disk`, `empty_disk`.
- U: `content`, both rollbacks, `worker_kill`, `submitter_kill`; for both roles `restart`, `all_down`, `daemon`; for keepers `full_disk`, `hung_disk`; for shelves `two_disks`, `retired`, `power_cut`, `power_cut_of_all`, and the new `power_cut_after_restore`, which aims at 1.

### What was broken

Load explains none of these.

1. **Confirmed runs were lost.** A shelf counted the files of a restored backup without syncing them. In seed 46 two shelves were restored at 16 s, the fleet was whole, and a power cut at 34 s left 31 copies empty.
   Four runs had no other, and were made again. In seed 42 one shelf lost 411 copies that way.
2. A shelf ended with 4 when its nginx was killed. A store node used to restart its daemons.
3. `fetch`, `verify` and `sweep --verify` didn't wait for a shelf that was restarting: they exited with 4 after as little as 0.1 s.
4. While a keeper restarted or hung, `verify` and `sweep --verify` said "the keepers name no shelf" of one that had been added later, and exited with 4.
5. **Wrong results.** After the ledger was emptied, workers ran a new sweep with the files of the old one of that name. And when receipts brought a second sweep of one name back, `results` and `sweep` showed only one, and exited with 0. A reader of the code had found both first.
6. With every keeper's disk full, `results` got no answer, and `fleet status` didn't say why. The old store could be read when it was full.
7. `keepers.md` said to restore inputs after a rollback by submitting again. That exited with 4 each time; it took `sweep --verify`, which the check used until that was fixed.

**After the fixes** (`1e85a581`, `9b7301d4`, `9916c048` and others), seed 47 ran alone, with the kinds that had broken something. None of 1 to 5 and 7 came back. Of 6, `fleet status` now says that the disks are full, but **`results` still gets no answer.**
It showed one more thing. If the receipts are deleted beside running clients, a folder can be left with `told/` and no `inputs/`. Later commands then warn that they can't keep receipts, and none mends the folder.
That befell the check's own readers after the rollbacks, so in that run their receipts were less of a witness for P3. The check now moves the folder away first; no whole run has used that.

**What held.** No keeper ever lacked a confirmed fact, and receipts had nothing to mend except after a rollback. Apart from 5, every digest, verdict and fetched file equalled a plain run's. No seed was set aside, and `fleet status` was never caught in a lie about which disks had a file.
With one node or link away, twenty facts and twenty runs took 2 to 30 s, where the limit is 80.

### What was wrong with the check

- A second reader found six rules weaker than the old ones. No store was emptied under running workers. Nothing forbade calling a run with no copy finished. Two keepers' disks were emptied only after a further write, and not on the word of `fleet status`.
  Full keepers weren't read. A rollback excused every other client, and any damage excused any complaint of `verify`. All six were changed before seed 45. The rollbacks still come before the faults that destroy receipts, and one chosen client reaches the keepers first.
- **`--plant` wasn't caught.** The lost run was made again within a second, and `collect` then ordered the missing copies' deletion. The judge let any order excuse a loss; now only an earlier one does. That also turned up the 411 copies of seed 42.
- The first judge didn't know one wording of an outage. It also blamed a `fetch` for exit 4 when one copy was destroyed and the other's shelf was down; that is an outage, though the message names only the missing copy.

Nobody else has checked any of these changes. P135's rule allows a shelf 3 s from its start, and says nothing while it is down, so it didn't see [the loss that shows late](bugs/passed-before-the-audit.md).

Three of those excuses are now gone. P135's rule holds from the moment that the disks are replaced. A `fetch` whose last copy is on a shelf that is down must wait, and name that shelf.
Receipts are deleted in place again, for which a running client had to notice that its own file has lost its name. A seed may be `unreachable` only if the command waited for a shelf that it names.

Seed 51 then ran with `shelf_two_disks`, `shelf_all_down`, `fleet_rollback` and `content_wiped`, and **exited with 1**: P31, for two seeds of the hunt. Four branches were shown as lost just after the check had destroyed both copies
of the blobs that were stored when they finished. The judge knows a run only by its seed and digest, so it counted the copies of other branches with that digest. All else held.
A second reader confirmed that from the record, and the judge now knows a run by its branches too. That record names no branch in a blob, so it can't be judged again.

Seed 52 ran on `4b86a958` with all 75 kinds, for 2,012 s, with a load of 100 to 400 on 32 cores. **It was stopped in its last round, so nothing was compared with plain runs or with workers' logs.** Its record shows two broken promises, both mended since:

- P31: `results` [called runs `unreachable`](bugs/passed-before-the-audit.md) whose shelves had come back empty, and said so.
- P43: `sweep --verify` gave up on a dead shelf after 6 s. A lost copy is asked for only once, and its shelf was then taken for one that had been waited for.

The new `content_expired` listed without `--all`, which leaves expired seeds out, so that step was wrong and has been changed. Its fetches gave the right digests.

### Promises that a new design has replaced

The list's remarks name each successor. `2a2bfd13` also changed three lines in place: P96 and P97 came to excuse less, and P123 lost `written_from`. These now promise less:

| was | is | what is less |
|---|---|---|
| P3, P31, P78: three copies of each object | P134, P135 | A passing run's trace has two. If two shelves' disks go at once, it is shown as lost and made again. |
| P38, P39: the queue may be lost whole | P130, P133 | That holds for etcd's folders. The journals beside them are data: if a majority go at once, only receipts restore the newest facts, and no receipt has an input. |
| P52, P53: a returning node stalls nobody | P130, P131 | Of three keepers, one that restarts waits for a dead one, as a store node did. |
| P79: a store may be emptied or copied | P79 | Only a folder or a bucket can be. |
| P107: equal shares | | Copies are spread at random. |
| P98, P110, P121: a report counts wherever it is written | P142 | Sockets, mappings and packed data aren't searched, and a copy of an old report fails until it is allowed. |
| P100: an old line doesn't make a service ready | P144 | The run is undecided, with no masked run to settle it. |
| P102, P115, P118: a poller's job is judged by a metered control | P146, P147 | There is no such control. |

**Not run:** the two long outages; most kinds on five nodes, or beside those of another run; a release build; buckets, second builds, shares and clock jumps; and P139 to P147, but for P140's divided store.

## Forks and mirrors

Somebody who wrote none of the system added a forked sweep to the load, four kinds of fault, and P156 to P166. The seeds were chosen beforehand. The runs were as root, on release builds with a quick shim, under a load of 50 to 120.

| commit | seed, seconds, nodes | faults | runs asked for | took | planted answers caught | result |
|---|---|---|---|---|---|---|
| `6072cac6` | 61, 30, 3 | V, until 313 s | 10,400 | 13 min | not tried | **P54, P158:** [whole without a beginning](bugs/whole-without-a-beginning.md), since fixed. P43, by the check's own mistake |
| `5bb35e8f` | 62, 30, 3 | W | | 5 s | | stopped, to mend the check |
| `5bb35e8f` | 62, 30, 3 | W, until 167 s | 6,000 | 7.5 min | 42 of 42 | all held |
| `5bb35e8f` | 63, 30, 3 | X, until 432 s | 6,200 | 14 min | 43 of 43 | **P52:** [a slow start behind a cut](bugs/worker-starts-slowly-behind-a-cut.md). All else held |
| `4a0cb920`, by another checker | 63, 30, 3 | X | 5,000 | 6.4 min | 43 of 43 | all held |
| the same | 64, 30, 3 | W | 4,800 | 6.6 min | 42 of 42 | all held |

- V: `--only content_beginning,content_mirrored,fleet_rollback,fleet_ledger_emptied,shelf_empty_disk`.
- W: `--only content_beginning_lost,content_beginning_rotten,content_mirrored,shelf_two_disks,shelf_retired,keeper_power_cut_of_all,keeper_daemon,worker_torn_cache,worker_power_cut,worker_full_disk,worker_terminated,submitter`.
- X: `--only fleet_rollback,keeper_stall_at_gate,shelf_bridge,keeper_cut_from_clients,content_beginning_expired,worker_cleaned_cache,worker_hung_disk,worker_chase,folder`.

Seed 61 showed two mistakes in the check's new parts. It gave `--fork-at` with no scenario. And its guests wrote nothing before the fork, so the large forked sweep had no beginning, as the judge said; the server now prints a line. The other checker found both changes as strict.

**By hand, for P161.** A fleet was planned and filled by `578acf2`, and started again with `6072cac6`. Its 40 results were unchanged and verified, a shelf with a P-256 certificate joined the P-384 fleet, and the old build's sweep went on. Receipts mended a rollback to the old build's folders.

**The rewritten `a_run_that_its_shelves_deny_is_lost_before_the_audit_records_that` is as strict.** It keeps each assertion about a reader. Of a submitter it demands `lost` where it took `unreachable`, and it now checks that only a submitter commits the loss.

**Not run:** the other kinds; five nodes; a crowd of real workers, since the check asks for a mirror in their place; the deletion of mirrors; and P162 to P166.

## Seed 8803, and four more faults

The author of the fixes made these runs, on release builds with a quick shim, under a load of 80 to 220.

| seed, seconds, nodes | faults | result |
|---|---|---|
| 8803, 420, 3 | all but the four new kinds, until 2,434 s; 39,200 runs asked for | The fleet was whole in time after every fault, at worst 168 s after one began. **P55:** [hidden shelves](bugs/full-keepers-hide-added-shelves.md), and [a full shelf's words](bugs/full-shelf-called-failing.md). **P44:** [a slow `collect`](bugs/collect-crawls-after-loss.md). It was stopped during its last round |
| 71, 30, 3 | `keeper_skipped`, and the new `keeper_skipped_beside_backup`, `keeper_given_up`, `keeper_dead_disk` and `worker_two_hung_disks` | all held; 38 of 38 planted answers caught |
| 72, 30, 3, with those three fixed | `shelf_lost`, `shelf_two_disks`, `shelf_full_disk`, `keeper_full_disk` | all held; 38 of 38 |

Seed 8803 didn't repeat [its great loss](bugs/lost-runs-return-slowly.md): of its two shelves one came back with an old disk, so no run was shown as lost there. Its record has no plain runs, so the judge can't
compare digests, nor excuse three fetches of lost runs. The rules that need no plain run took 7 s over its 91 MB. For that seed's order of faults, leave out the four new kinds with `--without`.

**Not run:** seed 8803 to its end, or with the last fixes; five nodes; a shelf's dead disk, a lack of inodes and an upgrade, which only ordinary tests have.

## Every kind of fault, on three keepers and on five

The seeds were chosen beforehand. The builds had a quick shim, and the load was 30 to 170. None of these three reached its verdict: the last round had fetched too slowly, at about one forked run a second, and was stopped.
The unchanged judge then read each record, which has no plain runs. So digests and totals were not compared.

| commit | seed, seconds, nodes | faults | what the judge said |
|---|---|---|---|
| `bd1df3f1`, by an independent test of the fleet | 8803, 420, 3 | all, until 2,751 s | **P54:** [whole beyond 1,000 copies](bugs/status-whole-beyond-1000-copies.md). P43 twice, which went when the ledger's digests stood in for the plain runs' |
| `1a2ada39` | 8803, 420, 3 | all, until 2,018 s | P43 once |
| `1a2ada39` | 9105, 420, 5 | all, until 2,084 s | P43 three times |

Each P43 was a `fetch` that called a run lost in the first minute, during `fleet_rollback`. The judge needs a run's plain run to excuse that.

A short check then ran to its end on the release build of `8394d7a7`: seed 9106, 30 s, five nodes, `--only fleet_rollback,content_beginning_lost`. With its 2,600 plain runs it showed no P43, and caught 42 of 42 planted answers.
It exited with 1 for **P158**, in one of two episodes, by a race of its own. It takes 160 ms to delete a beginning from one shelf after another, and the ledger has three new copies of it half a second later, with no worker about.
So the audit had copied the last one in time, nothing was lost, and `verify` was right to pass. `destroy_beginning` should pause the shelves while it deletes. The check was not changed, or run again.

## After the audit's summaries and the sweeps' second runs

An independent test of fleets and sweeps made these runs. The seeds were chosen beforehand, and each ran once, on three keepers and three shelves. The builds were quick ones, and the load was 70 to 200.

| build | seed | faults | recorded | result |
|---|---|---|---|---|
| `b9c50a2a` | 7301 | `restart`, `stall` and `empty_disk` of keepers and shelves, `keeper_stall_at_gate`, `keeper_full_disk`, `shelf_lost`, `shelf_retired`, `content_beginning_lost` five times, 16 killed workers and 17 paused, in 366 s | 6,084 fetches, 815 listings, 134 statuses, 5,800 plain runs | all held; 42 of 42 planted answers caught |
| `b9670d27` | 7302 | `worker_chase` and `worker_kill` with 131 kills, 9 killed submitters, `content_damaged`, `folder_power_cut`, `keeper_restart`, `shelf_empty_disk`, `shelf_stall`, in 77 s | 2,608 fetches, 422 listings, 118 statuses, 2,000 plain runs | all held; 40 of 40 |
| with the two fixes below | 7305 | killed and paused workers, killed submitters, restarted keepers and shelves, in 33 s | 2,334 fetches, 315 listings, 71 statuses, 2,000 plain runs | all held; 36 of 36 |

Scripts that aimed at the changes, and are not kept:

| promises | what was done | result |
|---|---|---|
| P161 | `2d8b3755` planned a fleet of five shelves, and wrote 24 stores with 186 runs. The keepers were upgraded, and then the shelves | Whole after each step. Every field of every result was the same, and all 24 verified. So did a folder with 8 runs |
| P47, P54 | With 68 stores, which is more than the audit keeps open: five times, 70% of one shelf's copies rotted before a `fleet audit`, four of them with an election or a shelf's restart in the middle. Six times a shelf was emptied or lost files. Two shelves were retired during such a fault | Whenever `audit`, `status` or `retire` exited with 0, each blob had two sound files on the disks: 13 of 13 |
| P31, P135 | Three times, both copies of 8 blobs were deleted after an election, with no worker there | The runs were not shown as finished, and 252 others that were could be fetched. Workers made them again with no submitter, with the same digests |
| P52 | 2, 3 and 4 of 6 shelves were paused during 300 seeds | 34, 34 and 38 s, and all verified. `2d8b3755` took 7, 34 and 36 s. Each is one run; in the first, the new build's submitter said that it was waiting for 2 runs on a paused shelf |
| P29, P37, P40, P42 | Two sweeps of 400 seeds into one folder were killed 20 times, beside 191 `results` and 65 `collect` | No seed went back or was called lost. 60 of 60 equalled their plain runs |
| P32 | A guest drew `state.XXXXXX` beside real files, links, a folder and a FIFO of that pattern, which some seeds used | 80 of 80 equalled their plain runs, half of them packed |

The script with 68 stores ran twice. The first version took each file on a shelf for a trace, and so reported one or two blobs with too few copies, five times. The one that was still there was a mirror of the guest's program, which the ledger doesn't name.
The second version leaves mirrors out, and gave the figures above, on `b9670d27`.

It found three bugs: [a sweep that a namesake stopped](bugs/namesake-stops-sweep.md), which is fixed but for fleets; [a second run of the same seed](bugs/second-run-repeats-first-seed.md), which is fixed; and [an overruled failure that a repair revives](bugs/repair-revives-overruled-failure.md).

A forged ledger of 2.5 million traces had no further election on `b9670d27`, and its elected keeper took 805 MiB.

**Not run:** a release build; the other kinds of fault, among them rollbacks and power cuts of servers; five keepers; a bucket.

## Deletions, compactions, revocations and drains

An independent test of the fleet added eight kinds of fault, and P208 to P214. There are now 91 kinds. **No one run has yet had them all and reached its verdict.**
The seeds were chosen beforehand, and each ran once. The fleets ran debug builds with a quick shim, under a load of 200 to 380, beside each other, two builds and the CI.

| commit | seed, seconds, nodes | faults | recorded | result |
|---|---|---|---|---|
| `00928adc` | 4410, 420, 5 | 46 kinds, until 601 s: Y, and every `life`, `worker` and `submitter` | 9,200 results, 5,970 fetches, 5,200 plain runs, 7 deletions, 2 revocations, 3 drains | **all held,** after 18.6 min; 54 of 54 planted answers caught |
| `09d95c34` | 9127, 420, 3 | All were asked for. It was ended at 1,602 s for lack of time, when 56 had struck | 21,800 results, 3,030 fetches, 12,200 plain runs, 15 deletions, 3 revocations, 6 drains | **No verdict.** No rule was broken, and every result equals its plain run. But 35 kinds never struck, and the last round was stopped after 1,863 of 14,628 fetches |
| `09d95c34` | 2, 10, 3 | `life` and `worker_drained`, until 448 s, to try the new parts | 7 deletions, 55 drains | No verdict: it was stopped in its last round. The judge named only P43, 21 times, with most plain runs missing. Only the first was read, and it was for that lack |

- Y: of keepers, `all_etcd_lost`, `empty_disk`, `full_disk`, `given_up`, `hung_disk`, `lost_while_detached`, `old_disk`, the three `one_link`, `power_cut`, `power_cut_of_all`, `replace_on_status`, `rot` and `stall`.
  Of shelves, `all_down`, `daemon`, `old_disk`, `power_cut`, `power_cut_after_restore`, `retired` and `stall`. Those were chosen because seed 9127 would reach them last.
- **13 kinds struck in neither run:** `fleet_power_cut_of_all`; of keepers `bridge`, `fail_after_return`, `skipped_beside_backup`, `two_disks` and `two_down`; of shelves `cut_off`, `empty_disk`, `fail_after_return`, `full_disk`, `hung_disk`, `replace_on_status` and `torn_disk`.
- Early in the last round of both runs, the clients' binary was replaced by a release build of `00928adc`, to save time. The servers ran on. For seed 9127 that is another version, which may verify a store less deeply.
  That run's last plain runs were made, and its workers' logs were read, by the check's own functions after it had been stopped.
- After `shelf_two_disks` had lost some 2,700 runs, the fleet was whole again in 284 s, where the limit is 300. The last eleven runs took a minute of that.
- Neither build has [the fix below](bugs/paused-keeper-serves-revoked-plan.md), and the check has not run since.

**The end is quicker, but still bound by `fetch`.** Seed 4410's last round and judge took about seven minutes, of which its 5,358 fetches took 3.5. The judge's rules read seed 9127's record in 15 s.
Plain runs are now made while the faults last: 86% were made before the last round, in both runs. Each `fetch` still reads all of its store's facts, so the last round grows with the square of the runs.
It made 25 fetches a second from stores of 3,000 runs, and 11 from stores of up to 7,800, beside each other. The next step is a keeper that gives the facts of one seed.

**By hand, for P211.** `2d8b375` planned three keepers and three shelves, and filled nine stores with 705 runs: plain, failing only, screened, forked, expired and a hunt. The servers were upgraded one by one during the last sweep.
With either version's client, every field of every result was the same and every store verified. A deletion was refused while an old keeper answered. Two stores were then deleted, and all journals compacted.
The others still verified, the old client's receipts brought nothing back, and it made an expired run again. An old keeper on a backup from before the upgrade refused to serve, and once upgraded again showed the store as deleted.
An old client can't use a deleted name for the same scenario: it exits with 2, and says that the store has been deleted.

**By hand, for P190.** [A keeper that had stood still served a revoked plan](bugs/paused-keeper-serves-revoked-plan.md), which is fixed. The check's own knocks give up after 2 s, and didn't meet that.

**Not run:** P210, a full disk during a compaction, a retention beside a standing order, buckets, and the two long outages.

## With a `fetch` that reads one seed

The check was not changed. A keeper now [looks up one seed's facts](large-ledgers.md#a-third-pass-elections-restarts-and-one-seed), so the last round grows with the runs, and not with their square.

| build | seed, seconds, nodes | faults | result |
|---|---|---|---|
| a release of `00928adc` | 13, 30, 3 | the 13 kinds that had never struck, until 230 s | **all held.** 4,760 fetches and 4,000 plain runs |

Seeds 9127 on three keepers and 4410 on five were then started side by side, with all kinds, on a release that had the look-up, the held inputs, the shelves' receipts and the overruled deletions. It lacked the audit that stands by.
They ran at `nice 10` on 12 shared cores, under a load of 200 to 650.

| seed | result |
|---|---|
| 4410 | **P45 was broken,** after 68 minutes and 80 of the 91 kinds. `shelf_fail_after_return` emptied a shelf of 16,972 copies, and killed the elected keeper. After 300 s, 3,559 blobs still lacked a copy |
| 9127 | No verdict when this was written: 78 kinds had struck in 73 minutes, and the fleet had never been stuck |

The repair of seed 4410 never stood still, but fell from 86 copies a second to 27 as the load rose. The audit gave each lost copy a look of its own, and two commits.
It now [commits losses and new copies in batches](bugs/repair-waited-for-rounds.md). A short run of that kind alone (seed 4410, 120 s, five keepers, six emptied shelves, 2,400 plain runs) then **all held,** with the audit that stands by.
Its shelves were far smaller, so it shows that the batches lose nothing, and not that they are quick enough. **The full check has not been repeated.**

**The faults take the time, and not the last round.** The servers' 39 rounds come one after the other, each with its own waits and three seconds of a whole fleet, and take turns with the stories that break servers.
They took about 90 s each under that load, and the 13 kinds above about 25 s. So even a quiet machine needs 20 minutes for them. To share the kinds among several fleets would be quicker, but each would have smaller stores and a shorter history, which is a lighter load.

## Every kind, to the verdict

The seeds are those above. These runs were made by the author of that day's fixes to the fleet, on releases, as root, with two or three at a time on 12 cores beside builds and tests. The machine's load was 150 to 300.

| build | seed, seconds, nodes | faults ended, and verdict | recorded | result |
|---|---|---|---|---|
| `4fcbed2e` | 9127, 420, 3 | 39 min; stopped in its last round | all 91 kinds | **P158** three times in one episode, by a mistake of the check's. The rules that need no plain runs found nothing else |
| with [the readers'](bugs/many-readers-jam-shelves.md) and [the deletions'](bugs/returning-keeper-undoes-deletion.md) fixes | 4410, 420, 5 | 41 and 53 min | all 91 kinds; 34,860 fetches, 26,200 plain runs, 36 deletions | **all held;** 65 of 65 planted answers caught |
| the same | 9127, 420, 3 | 42 and 49 min | all 91 kinds; 31,367 fetches, 22,400 plain runs, 43 deletions | **exit 1:** P32 32 times, and P43 three times |
| the same | 1, 10, 3 | 2 min | three kinds, to try the changed last round | all held |

**The check's mistake.** `life_revoked` starts a worker on a machine that no cut named. It made a lost beginning again while the check demanded that nobody could, as its log shows. The cuts now name that machine, and the user's.

**The exit with 1.** Within 45 s, 32 of the check's own plain runs exited with 4, which means that the machine gave no result. They use no fleet. **We don't know why,** since the record didn't keep their messages. It does now.
Other tests were running on the machine just then, and a lack of process ids is our guess. The three P43 are totals that the judge couldn't compare for lack of those runs.
We made the 32 again and judged a copy of the record with them: all held, and 65 of 65 planted answers were caught. That is a diagnosis, and not the run's verdict.

**Where the time goes.** We had aimed at 25 minutes, and missed that.

| part | minutes | |
|---|---|---|
| the rollbacks | 2 | |
| the servers' 39 rounds | about 25 | They are mostly waits that the seed draws, and each must end with a whole fleet |
| the stories that break servers, between those | about 12 | Each has `fleet audit` read every copy, which took up to a minute and a half under this load |
| the last round | 6 to 10 | Its fetches take all processors |
| the judge | 1 | It took over 10: to choose one false answer, it went through the record once for each knock |

Only fewer stories, or several smaller fleets, would shorten the faults much, and either is a lighter check. An audit that asks for many hashes at once would help, and was not tried.

**Not measured:** whether repair grows with the number of shelves.

## An independent check of 0.11.0

A tester who wrote none of Tidelock made this list from the project's brief, its interface and the manual, and wrote a recorder and a checker that share no code with the other two checks. They are not kept here.
The build was a release of `ca711e91`. **No result was lost, changed, split or merged. A hunt can wait for ever, and the manual promises two reruns that aren't made.**

| | promise | result |
|---|---|---|
| 1 | A run that anybody was shown as finished stays so, with its digest, for every later command | held |
| 2 | Its digest, verdict, hosts' files and packets are those of a plain run on other worker counts | held |
| 3 | A run is listed once, and only if it was asked for. None is lost, set aside or nondeterministic | held |
| 4 | A fetch leaves a whole run that verifies, or nothing. One shelf may be away | held |
| 5 | No packet beats its latency, and no link its bandwidth in any millisecond | held; the fullest window was exactly full |
| 6 | An unsupported syscall stops the run by name, and the guest goes no further | held |
| 7 | The first seed, the first failure and, if packed or forked, the lowest seed of each kind of failure are run again | 154 of 155; see below |
| 8 | A deleted store stays deleted, its name can be used again, and kept stores stay whole | held |
| 9 | Exit statuses agree with the results and with `--json` | held |
| 10 | Once the faults end, every command ends and the fleet becomes whole | held under these faults; **broken** with two hunts on one store, and [mended since](bugs/hunt-waits-for-dead-hunts-rerun.md) |
| 11 | A screened seed passes in a plain run | held |
| 12 | `verify` names only real damage | held |

**Method.** Three keepers, three shelves and five workers ran on loopback, with their own process ids, on 20 shared cores at a load of over 200. Five users kept submitting: two overlapping plain sweeps of one store,
forked, packed and screened sweeps, and hunts with forks or branches. A sixth swept and deleted. Four readers called `results`, `fetch`, `verify` and `fleet stores`, one of them without receipts.
The scenario has nine hosts, TCP and UDP, and links of 1 Mbit to 1 Gbit. A guest prints a number that decides whether it passes, fails in one of three ways or calls `userfaultfd`, so the checker knows each verdict by itself.

For seven minutes, keepers were killed, paused, emptied or given an old backup, the elected one too, and all were killed at once. Shelves were killed, two at once too, paused for up to 40 s, or emptied. Workers were killed, paused beyond
their lease, terminated or had their caches taken, and submitters were killed, paused or interrupted. Then all servers were killed, and one keeper came back empty. Every kept run was fetched, and a twelfth of them again with each shelf away.
Plain runs were unpacked, on 2, 3 or 5 workers, and one in seven in strict lockstep. The two seeds were chosen beforehand, and each ran once.

| seed | 1611 | 2207 |
|---|---|---|
| workers with `--pack` | 5 | 2 |
| faults of keepers, shelves, workers and submitters | 21, 22, 60, 48 | 22, 23, 58, 51 |
| stores kept and deleted | 20, 4 | 23, 7 |
| finished runs | 1,608 | 1,863 |
| listings, and their lines | 569; 46,023 | 546; 40,793 |
| runs fetched, and their packets | 2,167; 2.1 million | 2,380; 2.3 million |
| plain runs | 1,475 | 1,557 |
| planted false answers caught | 32 of 32 | 32 of 32 |

**A hunt waits for ever.** A reader had suspected this, and it showed at the first try on a fleet. One hunt has begun, with `--fork-at`. A second, with lower seeds and `--end-with-submitter`, stores a failure and is killed before its rerun.
The first then gets all its 24 results, but counts 21, and waited beside idle workers until we killed it after 150 s. The same command then ended in 10 s. It also ends with no second hunt, and did in one try in a folder.
The dispatcher weighs a wish for a rerun against its order, finds it covered, and drops it. A hunt's submitter weighs it against the whole store, and `cover_of` stops at the first lower wish, which is the dead hunt's.

**Two reruns are not made.** Neither changes a result.

- Two sweeps of one store had the seeds 100..166 and 133..200. The store's first failure, 101, was run again, but not 145, the first of the second command. By our reading, a worker remembers one first failure for a store, and not for each order.
- A submitter's `--pack` doesn't reach a fleet's workers. Unless they have it too, they don't pack, and so don't rerun each kind of failure. A rehearsal showed this, so only seed 1611 demands those reruns of packed sweeps.

**The check's own mistakes.** Neither record was judged clean by the checker alone.

- It took any exit of `verify` with 1 for a breach. All five named only copies on a shelf that had just been emptied. The rule was mended while the faults ran, and still flags one, whose list ends with `and 4 more`.
- In each run, one paused submitter died of `SIGHUP`. Both did within 7 ms, in separate namespaces, as the shell that had started the recorders ended, so we blame that. Both sweeps were resumed.
- The rehearsal expected `verify` to answer with a shelf away. It may exit with 4, so that step fetches instead.

**Not checked:** power cuts, cut links, full or rotting disks, a rollback of every keeper, five keepers, buckets, checkers, revocation, upgrades, other machines, and any large scenario. Sixteen runs of a deleted store had no plain run to compare with.

## The project's own check of 0.11.0

Both chosen seeds ran once, side by side, on the release of `ca711e91`, with all 91 kinds. They shared 12 cores, and CI, the soak and the fuzzers had the others, at a load of 130 to 230.

| seed, seconds, nodes | verdict after | recorded | result |
|---|---|---|---|
| 9127, 420, 3 | 52 min | 38,302 fetches, 28,200 plain runs, 44 deletions | **exit 1:** P32 seven times, and P43 twice |
| 4410, 420, 5 | 48 min | 34,311 fetches, 26,000 plain runs, 37 deletions | **exit 1:** P32 13 times, and P43 eight times |

Each P32 is a plain run of the check's own, which uses no fleet, that gave no result: `a program keeps walking through the folder around its copies`. All twenty fell within the same few seconds, in the two checks' separate folders.
So something outside both walked the temporary folder, and we didn't find what. That is probably also what struck the earlier run of seed 9127. To give no result there is [as designed](bugs/walker-hides-unpinned-folder.md).
Each P43 is a sweep whose totals the judge couldn't compare for lack of those runs. No other rule was broken, and the judge caught 64 of 65 planted answers in each record.

We made the twenty again, and judged copies of the records with them: all held in both, and 65 of 65 planted answers were caught. That is a diagnosis, and not the runs' verdict.

Neither run was repeated, so **the check has passed with all kinds once, on five keepers and an earlier build, and never on three.** Next time give `TMPDIR` a file system that nothing else visits.
