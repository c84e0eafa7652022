# An independent test of the verdicts

Somebody who wrote none of the last fixes to verdicts read them, and tried new right and wrong programs on debug builds. "Before" is a release of `4fcbed2e`.
The chief question was which correct programs had begun to fail.

| part | what was tried | result |
|---|---|---|
| test commands | 5 right and 4 wrong packages, 8 seeds each under chaos | all 9 passed before. 3 right ones had begun to fail, and [2 are mended](bugs/slow-anytime-is-asked-about.md). 3 wrong ones fail |
| `reached: 100%..`, no `within` | a steady workload with 4 kinds of delay, 20 seeds each | 0 undecided before, then 37, and [now 1](bugs/steady-workload-is-overdue.md) |
| `/dev/null` | etcd, Redis, PostgreSQL and nginx in 4 wrappers, 10 seeds each under chaos with disk errors | the same seeds fail as before |
| | the same servers with a full or read-only disk, also at a restart: 48 runs | 47 have the same signatures as before. One was stopped |
| Java's catalog | 5 right and 5 wrong programs, against a stand-in with the SDK's signatures | 4 right ones pass. 4 wrong ones fail or are undecided, and the fifth extends a class that is final in the SDK |
| reports and lines around `exec` | 6 scripts | all right. One wrong one passed before |
| `trace follow` | 8 lone messages, 3 in IPv6's fragments | 7 followed or doubted as documented |
| `/scenario` of a joined service | a script, a file named in the environment, the host's folder across a power cut | all there, and a file that isn't named is not |
| exceptions in threads | 4 right and 6 wrong programs, each also through a pipe | all get the right outcome. Threads that die within 100 ms of each other [still give several signatures](../tests/known_bugs/verdicts/crowded-exception-has-many-signatures/run.sh) |

## What was left

- **A driver that always takes five minutes, beside an `eventually_`,** fails its sweep, since no run waits for more than twice the `duration`. To wait longer by default would take the time from the last command, so the manual names the key.
  A driver that hangs only now and then passes there, as the `eventually_` rightly kills it.
- **`mkdir data 2> /dev/null || exit 1`** on a full disk is correct, and is now undecided. Its wrong twin makes the same calls.
- **A wrapper's signature lacks its server's discarded message** if that never listened. PostgreSQL with an empty lock file is then only `exited with 1`.
- **A signature with no place for crowded threads** would be stable. But two bugs with one bare `AssertionError` would share it, and `--known` would hide the second.
- **A member of a jar that is named `.class` and is none,** such as `._App.class`, leaves a sweep undecided. Every jar did before.
- **A datagram that begins with all of another** is a sure hop, even if its last number has only gained digits. A relay that appends a field looks the same.
- **PostgreSQL's restarts on a full disk** made 22 million syscalls in one run, which took ten minutes on a loaded machine, before too. The debug build had 14 GiB when it was stopped. That was not traced.

## Two passes that had no script

An error that a script sends to a file through descriptor 2 excuses its silent exit. That is wrong, but so it is with any standard error, and the correct twin makes the same calls. It is now [a listed limit](../tests/limits/logged-error-excuses-exit/run.sh).

An unreached Python assertion with a computed message passes. That is no bug: the SDK's own scanner says that Antithesis skips it too, and the manual asks for a literal.

## Three public packages again

Each Compose file was imported with no edit, and hunted with only `--runs` and `--jobs`. With no container engine, the images were laid out by hand after their Dockerfiles, on Debian's Python 3.11, etcd 3.4 and an uninstrumented PostgreSQL 15.
The Go programs were built with the SDK's instrumentor and `-race`, with Debian's older versions of three modules.

| package (commit) | runs | assertions reached | result |
|---|---|---|---|
| `antithesishq/postgres-workload` (333d673) | 8 | 40 of 40 | passes |
| `antithesishq/examples`, `etcd-docker` (46e6f15) | 16 | 6 of 6 | passes |
| `antithesishq/aardvark-arena` (49c0285) | 17 | 29 of 37 | in one run `eventually_queue_empty` never ends, [as before](composer.md): only one of its two players gets a game |

## The tests that those fixes changed

Each is as strict as before. Three that relied on a discarded error keep every case that must fail, and the deleted script of the lone message passes.
