# Tests that had come to demand less

A search of the history found 27 changes that made tests demand less. Each test is now *restored*, or *replaced* where the old one was wrong. Two demands are *not met*.
The product was wrong in five cases: [excerpts](bugs/explain-excerpt-astray.md), [`powl`](bugs/powl-traps.md), [etcd's panic](bugs/logged-panic-blamed.md), [a snapshot](bugs/snapshot-unused-on-6.1.md) and [mixed tracebacks](bugs/shared-buffer-blamed.md).

| test | what it had lost | what it demands now | why that is as strict |
|---|---|---|---|
| `explain`: a race among many hosts (`4a0cb920`) | any of four stalls would do, in twice the time | the first stall, in 2 core-minutes | restored |
| `reports`: threads that end at once (`50565fe2`) | the busy case lost its buffer and its relay | with both, each of 24 seeds passes or is undecided, and at least half pass. Without them all 24 pass | **not met:** it asked six such seeds to pass. About one in six can't, since a defect can write the same bytes. `shared-buffer-blamed` stays open |
| `machines`: Linux 6.1 (`a3e17a65`) | its snapshot was `native` | the default | restored |
| `engine`: the binary's size (`86a74aeb`, `b6c6ce83`) | 48 MiB became 64 | 64 MiB | **not met:** the 16 MiB are the cost of features |
| `polling`: long rounds; `automatic`: a job that outlasts the budget (`b4477e27`) | passes became exit 3 | exit 3, and each advice works: counted they pass, and a longer run or a higher budget reaches a shorter job's abort | replaced. Those passes came in the middle of a job that aborts, which was [a bug](bugs/computing-job-passes.md). One exact status is still demanded |
| `polling`: a counting poller (`bf3f1c17`) | under 16,000 calls became 1.7 million | by default every round, within 0.5%, and each event within 1 ms. A poller that changes nothing makes under 16,000 calls in all three kinds of execution | replaced. A count may be a job's progress, so [leaving rounds out passes failing jobs](fixed-prices.md). The bound now has two sides |
| `polling`: a daemon's job is in time (`bf3f1c17`) | a bound of 210,000 calls | that bound, in a run of 21 ms. The job is done by 20.5 ms, where it had 6 s | replaced, for the same reason: its last loop counts. The cases that then sleep run for 20 s again |
| `polling`: tests that went with the old control (`bf3f1c17`) | deleted | five are back: a job that is seen late, a loop after a job, a failure's signature, a bystander, and packing through kills. What was undecided must pass, and a signature must equal that of a run with no poller | restored, with endless pollers' times cut to fit ten million calls a second. The others asked for naps with no proof, or for a control that is gone. `what_fails_at_the_end_of_a_daemons_job_is_reached` and `the_cpu_time_of_a_run_includes_its_first_beginning` ask more of the run itself |
| `packing`: three tests of loops (`bf3f1c17`) | became `native` | the wild pointer's and the watchdog's run by default too, where the endless loop is counted and named | restored. Exit 4 for a loop, and the cost of an attempt that ends so, exist only under `native` |
| `polling`: five minutes of polls; many short loops (`4e6c6b8a`) | `native`; a drained pipe | the same exact count under `native`; the full pipe too, by 60 ms where it had 3 s | restored. Only `native` slows, and `a_job_of_thirty_million_polls_is_no_wait` shows that the default doesn't |
| `polling`: a branch's job; chaos that is written out (`e4256f94`, `73e58011`) | any other end would do; exit 3 | the trunk's job ends between 2.4 and 2.5 s, and the branch's never; exit 0 and one digest, by default too | restored. The slowed job is `native`, and the branch is searched for, in a run of 3 s, since no seed does the same in every build |
| `examples`: Tor (`a1c914e5`) | `native` | the default | restored. A run takes 30 CPU seconds, and counts three hosts |
| `processor`: the C library's computations (`f99881a9`) | `powl` | `powl` too | restored |
| `debug`: packets are captured (`9e688c6e`) | 15,000 requests | 40,000, of a client that still runs at the end | replaced. They take 80 s, so the client could never exit within 60 |
| `debug`: threads come and go (`ed5c9105`) | 50 sleeps; a step back with no lock | 600 sleeps, in a run that is long enough. With no lock the thread that stopped steps back, and with one the selected thread | replaced. With no lock, gdb's request names no thread (`Hcp3e8.0`), so it doesn't say which is selected. Both ways are now checked |
| `confinement`: symbols in a separate file (`4a0cb920`) | `goto` named a process | the forged name is harmless after both kinds of `goto` | replaced. The test drops the symbols, and only a new connection reads them again |
| `reports`: a report in any text (`cc5ecffd`) | a report across 1 MiB of a line | across 64 KiB and across 1 MiB, the latter in stdout too | restored |
| the kernel's `any_cutting_of_the_writes…` (`ac98ab5a`) | texts that look wide | no filter, and such texts are drawn on purpose | restored earlier |
| `snapshots`: a disturbed run (`9884188c`) | only one name was looked for | the cache keeps its files, and gains exactly two | replaced. Every stored run leaves those two marks. Any other file fails it |
| the history check (`70b89987`) | `verify` could miss any copy on a harmed shelf | it may name only the very copies that were destroyed, and none in the last round | replaced. The old test called `verify` dishonest for naming a copy that was gone. Every false complaint fails it |
| the promise check (`6ebdc050`) | a `fetch` could give up on shelves that were away | it must wait, and name the shelf | restored earlier |
| the keepers' scenario (`d8995e07`) | etcd was allowed to panic | no `allow` | restored, after [a second fix](bugs/etcd-panic-blamed.md) |
| `shelves`: three tests (`3fc5222c`, `31a03f6a`) | a retired shelf could keep files | it has none. Writes that the ledger never heard of are removed beforehand | replaced. Only load makes those, so the outcome depended on the machine. That they stay is `orphan-copies-stay`. The third test harms the fullest shelf, which is no less |
| the fuzzers, and `leaks` (`dc35e62c`) | any exit status | the fuzzer must print its final counts | replaced earlier. Its orphans draw their statuses, and the line shows that it lived to its own end |
| `ring_reader.c` (`eb128562`) | reads that are cut inside a segment | unchanged: a read must be cut, and the digests must agree | the old workload was wrong: [Linux cuts no such read](bugs/read-cut-inside-segment.md) |
| `buckets`: lost blobs (`7c24176f`) | the cost wasn't compared | `cpu_s` is compared, and only `cpu_total_s` must grow | restored earlier. A total must include the second run |
| `greedy.c` (`b84aa9a8`) | files on the disk | in `spill`, that hoard passes with room on a real disk, and ends with 4 without | replaced. Such files now spill. If they escaped the budget, the second run would pass |
| `snapshots`: the peak of memory (`94bb1feb`) | a peak had to last two passes, each over all of `/proc` | one pass for the preforking server. For restoring, two passes of some 0.2 ms, with shared pages counted in full | restored, and replaced. One pass can count a page twice. Two quick ones are shorter than one old one |
| `past_work`: a job that polls for input (`11439a21`) | exit 3 at 150 ms | the same | restored, after a replacement that let it pass at 150 ms. [A relay stops by name again](bugs/working-relay-has-no-result.md) |
| `room`: a store into a hole (`e02bb9c3`) | the fault's `SIGBUS` passed | it passes only if the program comes back and stores all. One that can't recover fails, as does a store past the file's end | replaced. The old test [blamed a program for the fault](bugs/injected-sigbus-fails-run.md), and its allowed run checked no recovery |
| the fuzzers, and `leaks`, again | an orphan may die of any signal, and a share of `call_mutator` may meet `LentPageChanged` | every share passes, with only the signals of crashes allowed | [restored](bugs/fuzzer-fails-at-named-stop.md). The stop is gone, and a fuzzer collects its own orphans |

## The findings of a second reader

The reader wrote none of these changes. Each weakened test has a row above, and each row was held against its change. "Restored earlier" and "replaced earlier" were only spot-checked. The three demands that are not met are rightly called so.
The other rows are as strict as they say, with these remarks. The last four are later changes.

| test | finding |
|---|---|
| `packing`: a wild pointer's error | As strict. One of its two new cases with `auto` isn't compared with an unpacked run, but both old cases are. |
| `polling`: a branch's job | As strict. It may try 192 branches, but each must have the trunk's past. |
| `examples`: Tor | As strict. Only `resize` still writes `native`, so the default is tried at the example's own size alone. |
| the history check | Stricter. Each copy has an id of its own, so the loss of one excuses no complaint about its twin. |
| `stores`: a guess at a file (`425a230f`) | As strict. The old assertion forbade the hash of the folder too. A third case shows that the guess adds no call before the journal is opened. |
| `keepers`: reads from full keepers (`d874b42a`) | Its assertions are unchanged, but **its workload is narrower:** only one keeper is now written to. That avoids a state in which reads do wait, which [the entry](bugs/dead-keeper-stops-full-reads.md) admits. It is part of the known issue keeper-waits-for-dead. |
| `packing`: a guest that is killed while it is confirmed (`1e57e19d`) | Right. The test was new, and wrongly expected 4. Its message belongs to the one cause that the cache doesn't keep. |
| `containers`: shared volumes (`293ceb15`) | As strict, but for one test: `a_size_or_a_mode_that_is_out_of_date_stops_the_run` no longer tried the usual latency. **Mended:** with that latency, `fstat`, both seeks and a mode must be exact, or stop the run. |

## The fuzzers' oracles, and two undone excuses

A second reader accepted that a fuzzer's orphans may die of any signal. The excuse of `LentPageChanged` was right but unbounded, so it now covers three halvings of a share, and prints each.
Another found that `fa3b2852`, which took out two excuses, had dropped four cases that must fail. They are back in `entry_points.rs`. They check the status, and not who is blamed.
