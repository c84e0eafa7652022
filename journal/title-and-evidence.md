# A title, and the evidence behind it

## The problem

One guessed line and one guessed place were a failure's whole identity, for `--known` and for the printed entry of `allow`. Independent tests hid a new bug behind a known one in ten ways:
races, handlers' panics, `strictEqual`, double frees, wrapped exceptions, `Aborting`, and more. Each earlier round had answered such a find with one more pattern.

The oracle came first. `different_bugs.rs` has 64 pairs of different bugs of one kind, in eight languages and with plain, JSON, syslog and prefixing loggers. It lists and allows one bug, moves the source down by 100 lines and
builds it in another folder. The first bug must then pass, and the second must fail.

## The rule

A failure's *evidence* is its whole message, and each failing stack and cause from the innermost frame down to the program's third. Lines that are not recognised as frames count as message, so an unknown runtime gets longer
evidence, and not shorter. The title stays what it was. The signature is the title, followed by a fingerprint if the evidence says more.

## Options

| question | chosen | not chosen |
|---|---|---|
| where evidence lives | in the signature | A field of its own would leave signatures as they were. But the ledger, screens, triage, JUnit, `shrink` and `--like` would each need it, and any that forgot it would be wide again |
| in `allow` | a fingerprint that must be equal | Quoted frames are easier to read, but a quotation matches any longer line, and an exit with no words can't be quoted at all |
| older entries | they keep their width, and say so | To refuse them would turn every listed crash red. What Tidelock now writes has a fingerprint or `exact` |
| how many frames | three | One fails the oracle's helpers, such as `require` and `must`. Two would fail a helper's helper. More were not measured |
| what a host records | all that the thread writes within 100 ms, up to an indented line | More lines for each row of the table would be one more case for each runtime, and would take unrelated lines |
| a consequence | `follows`, with the titles of its causes | "After any known failure" would let a harmless report excuse a hang of the same service |

## How many new entries a second night has

Each system was hunted twice with `damage` added to chaos and its `allow` removed, for 90 core-seconds a night, with a debug build on a busy machine. The numbers are those of signatures that the first night lacked. Titles
alone are what 0.11.0 compared. The nights are short, so even titles are far from all being found.

| system | failing runs of the second night | new titles | new signatures, first try | failing runs | new titles | new signatures, as chosen |
|---|---|---|---|---|---|---|
| libraft-rollback | 32 | 2 | 3 | 18 | 6 | 6 |
| pysyncobj-match-index | 24 | 0 | 0 | | | |
| lmdb-stale-lock | 127 | 6 | 6 | 89 | 4 | 4 |
| pickledb-truncate | 11 | 0 | 0 | | | |
| sqlite-wal-reset | 82 | 2 | 3 | 58 | 3 | 4 |
| Redis with Sentinels | 69 | 4 | 16 | 33 | 4 | 5 |
| PostgreSQL | 5 | 0 | 2 | 1 | 0 | 0 |
| etcd | 5 | 2 | 3 | 3 | 2 | 2 |

The first try took up to six unmarked lines of the fatal line's breath. Redis prints a checker's whole dump there, and its evidence varied with every damaged byte. Now only the two neighbours, the last line and frames count.
That took the new signatures from 33 for 16 new titles to 21 for 19. The second measurement had fewer runs, since the machine was busier, and left out the two systems that had no new entry.
Callers added few entries. SQLite and LMDB each reach one `SIGBUS` by two ways.

## What went wrong on the way

- A sanitizer's summary has the folder of the build, and the shadow bytes follow it. Its evidence is now that of its heading.
- Erlang breaks an exit value elsewhere once a line's number has three digits. No gap counts in a fingerprint, and the value is joined for its title.
- Hosts record a passage only once for all its numbers, which made `func1` and `func2` one. Digits in frames' names now count.

- Python's threads print their tracebacks into each other. Three frames of such text gave one exception 24 signatures in a run, where 0.11.0 had 7. Threads that fail alike print the same lines in the same order,
  so the first of each line gives their stack again. If the counts of the lines differ, all frames of the tangle are the evidence. Six seeds then had 1, 2, 1, 3, 1 and 1 signatures. The rest come from passages that end in a burst.

## What is left

Text in a file that `logs` doesn't list may be data, so there only a report with a stack is evidence. Two bugs with the same words and the same three frames are one, as two nil pointers in one function are. A stripped program's callers don't count, since any edit renames them. A stack that a fault cuts off has other
evidence than the whole one.
