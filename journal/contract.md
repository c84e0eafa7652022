# Judging by a contract

## The problem

The verdict tried to learn what a program had meant. A `restart` policy excused every exit unless its text looked like a defect, so seven of nine servers that died of a broken
invariant every 7 s passed. Each wrong answer got a further pattern or control: for wrappers, for launchers, for copied reports. While that went on, the list of known bugs grew from 20 to 38.
Two of them contradicted each other: `sys.exit('fatal error')` was to fail under `restart`, and `sys.exit('the peer is away')` was to pass.

## The decision

A run passes only if the scenario says that all that happened in it may happen. [The manual](../docs/verdicts.md#allow) has the rules. Each failure prints the entry that would allow it, so a false blame costs
one pasted line, and a false pass needs the user's word. The code that prints an entry is beside the code that matches one (`scenario/src/allowances.rs`).

| question | options | chosen, and why |
|---|---|---|
| Does an entry for an end cover its report? | yes if `says` matches; never | Never. `says: connection refused` would allow `AssertionError: lost after connection refused`. A death with a report prints two entries |
| Numbers in `says` and `report` | ignore them on both sides; match as written or with `N` | The second. With the first, `status 503` allows `status 200` |
| Does `after: disk_error` skip the control? | yes, which is cheaper; no | No. It stands in only for the naming. An unnamed end gets its control too, or the printed entry might not work |
| Which strikes does the control meet? | chaos drawn anew, and `written_from` to reproduce that; the run's own | The run's own, by way of the text that `trace scenario` prints. So both have one verdict by construction |
| A launcher that may have lost its daemon | never start it again; only after a child's failure; after any child's end | The last. With the others, a daemon that gives up with 0 is lost, and no setting could mend that. A step that is run again wrongly has `runs: once` |
| Where is `allow` matched? | in the host; in the verdict | In the verdict, so pasting changes no digest. A host knows only programs and statuses, for `stop_at_first_failure` |
| An undecided failure's signature | the same as a sure one's; its own | Its own, beside the field `undecided`. Stores keep only signatures, and `shrink` must not trade a stale read for a history that was too hard |

## What it costs

The old tests of endings were ported case by case. Each that failed still fails, and passes with the same digest once its entries are pasted.

Seeds 1 to 24 of the corpus's 20 fixed programs under chaos, with their sources and scenarios as they were:

| of 480 seeds | what the program said | |
|---|---|---|
| 3 | libraft crashes, or can't start again | its own bugs |
| 4 | `Bad file descriptor` | `corpus.h` ignored a failed `open`. It now checks that |
| 5 | libraft: `entries count in preamble is zero`, after an error of the disk at its start | false blame |
| 1 | the same, and then chaos held it up for over a second | false blame, and a flaw of the rule: see below |
| 5 | SQLite: `database disk image is malformed`, just after an `EIO` or `ENOSPC` | false blame, as far as we can tell: the next start goes on |
| 1 | NATS: `storage directory is not writable` | false blame |

So 16 of 480 were blamed for an error that they didn't name, much as in the draft (13 of 281), and none by the rules for ends and reports. With that `open` checked and one entry in each of three scenarios,
5 of 1,200 seeds fail, all in libraft and in ways that [the corpus](../bench/corpus/README.md#the-controls-own-bugs) lists as its own bugs. The entries were used 39 times.

Real servers under chaos, with `restart: on_failure` and no entry, for 30 seeds of 40 s each:

| | couldn't start again after a power cut | didn't name the disk's error |
|---|---|---|
| Redis | 7: `Bad file format reading the append only file` | 0 |
| PostgreSQL | 2: `lock file "postmaster.pid" is empty` | 1: `configuration file … contains errors` |
| etcd | 0 | 1: `cannot open database … (invalid database)` |

A hunt of up to 90 core-seconds found 18 of the corpus's 20 bugs. It missed `lmdb-stale-lock`, as most trials did before, and `split-header`, in whose 1,252 runs nothing failed.

## Improving the rule for giving up

| idea | |
|---|---|
| Leave pauses and stalls out of the last second | Kept. Chaos strikes after rare lines, which last words are. A program gains no time of its own by it |
| Count a line that the full disk refused | Kept. That log is where a server names `ENOSPC` |
| More names: `errno 28`, `os error 5`, `short write`, `disk full` | Kept. Not `IO error`, which Rust says of a refused connection |
| Ignore a control's end that `allow` permits | Kept. A server that may exit for want of a peer would else be blamed for giving up |
| A name at any time since the error | No. A warning about a log would excuse a silent exit 9 s later |
| No name, if the exit follows the error at once | No. So does the exit of a server that ignores the error and then finds its tables unequal |
| Words such as `malformed` and `invalid` | No. They are what a real corruption says |

Most of what is left is a failed read that a library reports as bad data. No observer can tell that from damage, so it takes an entry.

## Wrong guesses

- A daemon's every death by a signal would be its failure. Scripts end with `kill $!`, and Erlang's resolver ends its helper with `SIGUSR1`, each just before it exits itself. Such a process goes with its parent.
- JSON's quoting would do for an entry. The property test found U+FFFF, which YAML forbids.
- A fault's first control should answer for only its first end. In a run of less than 10 s it has the answer for all, and a second control repeated it.
