# An independent test of the manual

The manual was cut from about 70,000 words to under 40,000. A shorter manual is no gain if a new user can no longer tell what a run will do.
So a tester, a model that had written neither Tidelock nor the manual, read only the README and the reference pages, and wrote 37 scenarios: 20 with right programs, and 17 with wrong ones.
It wrote down each prediction, and the words that it relied on, before it ran any. Each then ran once, with seed 1, on a release build from before the rewrite.

## The score

| predicted | right |
|---|---|
| the outcome and the exit status | 36 of 37 |
| those, and whether a failure is marked undecided | 35 of 37 |

That is one tester, who chose the cases with the manual open, so it overstates what a user with an existing system would predict. Several cases are variations of the manual's examples.
None has a container, chaos or a fleet.

| | scenario | program | predicted | relying on | got |
|---|---|---|---|---|---|
| 1 | an entry script with no `exec`, sent `SIGTERM` by a fault | right | passed, 0 | A script that dies of it passes it on to its children | as predicted |
| 2 | a server that exits with 2 in a graceful `restart` | wrong | failed, 1 | a server that exits with 1 on `SIGTERM` fails the run | as predicted |
| 3 | a C `daemon()` that binds afterwards, through a power cut | right | passed, 0 | was the first to listen on the port of `ready` | as predicted |
| 4 | a C daemon that binds before it forks | right | failed, undecided, 1 | inherited its listening socket | as predicted |
| 5 | a daemon that trips on its old pid file after a power cut | wrong | failed, 1 | Each time that a listed process ends | as predicted |
| 6 | a shell loop whose worker retires with 75 | right | passed, 0 | had a parent that collected its status | as predicted |
| 7 | the same loop, whose worker dies of `KeyError` into `/dev/null` | wrong | failed, 1 | descriptor 2, wherever that leads | as predicted |
| 8 | a Python master that respawns a segfaulting worker | wrong | failed, 1 | even if its parent handles it | as predicted |
| 9 | `logging.exception` of a `TypeError`, to an unlisted file | wrong | failed, undecided, 1 | any other text file | as predicted |
| 10 | the same, listed in `logs` and allowed | right | passed, 0 | a part of a report | as predicted |
| 11 | Python dies of an uncaught `OSError` on a full disk | right | passed, 0 | Its fatal message names such an error | as predicted |
| 12 | C ignores `ENOSPC`, and finds its records gone | wrong | failed, 1 | prints the error, goes on | as predicted |
| 13 | `perror` and `abort` after a failed sync | right | passed, 0 | To exit or abort is a right answer | as predicted |
| 14 | a vague exit with 70 on `io_error`, allowed `after: disk_error` | right | passed, 0 | unless `allow` has that exit | as predicted |
| 15 | `must_not_print` with a misspelt log | right | undecided, 1 | a check had no input | as predicted |
| 16 | a client that backs off for a minute after a 3 s partition | wrong | failed, 1 | must print a matching line between those times | as predicted |
| 17 | `must_print` of a line that a server never flushes | right | failed, 1 | see only what was written | as predicted |
| 18 | a register in memory, through a power cut | wrong | failed, 1 | one order that respects real time | as predicted |
| 19 | the same register, synced | right | passed, 0 | the same | as predicted |
| 20 | `cmp` as a checker of two replicas that differ | wrong | failed, 1 | A status other than 0 fails the run | as predicted |
| 21 | a periodic job under `restart: always`, between tries at the end | right | passed, 0 | unless it has `may_exit` or `restart: always` | as predicted |
| 22 | a `shutdown_time` for a server with no handler | wrong | failed, 1 | dies of its `shutdown_signal` | as predicted |
| 23 | a wrapper that traps the shutdown, and kills and awaits its server | right | passed, 0 | died of a signal from Tidelock or an ancestor | as predicted |
| 24 | a server that waits for ever on a stale lock | wrong | failed, 1 | must get ready again within its `recovery_time` | as predicted |
| 25 | a `kill` for good before the server is ready | right | failed, undecided, 1 | If a fault halts it for good before it was ever ready | as predicted |
| 26 | `Popen` of an upload that fails, never awaited | wrong | failed, undecided, 1 | row 7 | as predicted |
| 27 | a client times out, and `allow` says "refused" | wrong | failed, 1 | a part of a line of its service's output | as predicted |
| 28 | a client's threads die of timeouts in a partition | right | passed, 0 | unless it is an error of the system | as predicted |
| 29 | a `socketserver` handler dies of bad JSON | wrong | failed, 1 | An exception that ends a thread | **failed, but its first failure undecided** |
| 30 | a 10 s job, paused past its `deadline` | wrong | failed, 1 | must have ended by then | as predicted |
| 31 | `oom_kill` of a server with `restart: on_failure` | right | passed, 0 | excused if a fault ended it | as predicted |
| 32 | a probe for io_uring | right | stopped, 3 | features to report as missing, where they would stop the run | **passed, 0** |
| 33 | ids from the wall clock, which jumps back | wrong | failed, 1 | a failed assertion | as predicted |
| 34 | a setup step that can't run twice, and a power cut | right | passed, 0 | a finished step runs again only after a `wipe` | as predicted |
| 35 | a server refuses a corrupted file, with `allow` | right | passed, 0 | A program that then refuses to run needs `allow` | as predicted |
| 36 | a forbidden line in syslog | wrong | failed, 1 | sought in each line of stdout, stderr, syslog | as predicted |
| 37 | a reload by `SIGHUP`, which the server survives | right | passed, 0 | A process that ends of it stays down | as predicted |

## The misses

**32: the manual misled.** Its example of a feature that "would stop the run" was `io_uring_setup`, which Tidelock has long answered. The example is now `userfaultfd`.

**29: the product was wrong,** and [is mended](bugs/repeated-exception-has-four-signatures.md). Twenty threads died of one exception, a second apart. The run failed for sure, but with four signatures for one bug, and the first was undecided.
The likely cause, from reading `supervisor/lines/passage.rs`, is that tracebacks which follow each other in a stream are gathered into one passage, however far apart in time.
That passage has several threads, so it counts as mixed at the time of its first line. Beyond 16 KiB it leaves out frames, so later reports name another place, and then none.
No wrong program passes, but `--known` can call such a failure new.

## Right guesses that the manual didn't justify

The tester guessed these, and the manual now says them:

- 2: a graceful `restart` excuses only what a `kill` does. The page had said that a process "may die" in one.
- 21: a process that should be `running` may be waiting for `restart: always` at the end.
- 31: `oom_kill` excuses a death. The page had named other faults, and then said "Nothing else is excused".
- 35: a server whose end is allowed may stay down.

Two verdicts were right, and their messages poor. In 25 the text didn't say that the failure was undecided, and in 15 a misspelt log was shown as an unmet assertion. Both texts have changed.
Their signatures have not, since stores and lists of known failures hold those, and no sure failure shares them.

## Following the guides

The tester then took a small register server of its own, which renamed a file without syncing it, through `hunt`, `fetch`, `shrink`, `explain`, `debug`, `known add`, a bundle and `hunt --like`.
The hunt found the lost write within 20 runs, and `shrink` left a sync and a power cut of 272 faults.

One step went wrong. The client made 20 tries and ended, so in 3 of 60 runs of the mended server the history could not be decided, and `--like` said `not shown`. In the run that was looked at, no read had succeeded.
The manual now says that clients must go on until after the last fault. No fleet was set up, and nothing was imported.

A comparison with the old manual, page by page, restored some dozens of reasons, limits and steps. Internal thresholds stayed out.
