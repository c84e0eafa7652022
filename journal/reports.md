# Text: one sieve, and a table that only the verdict reads

## The problem

The kernel guessed whose text a line was. To do so it knew Python's interpreter, Java's classes, GELF, Sentry, gzip and Zstandard, in 2,200 lines, and
readiness needed up to three more simulations. Each fix for a wrong verdict added a case. It was slow too: a write of 4 KiB of text cost 3.7 times one of
other bytes, and each check had its own pass over the lines, in the verdict and with `stop_at_first_failure` in the kernel too.

## The design

A host cuts each stream of writes into lines, and searches it once for *cues*: the words without which no pattern can match. They come from the
[table of reports](../docs/reports.md), and from the scenario's `prints`, `on_output` and `must_not_print`. Only a line that has a watch's cue is stepped through that watch's
automaton. A line with a report's cue is recorded with its neighbours, as a *passage*, and the verdict matches the table's patterns against that.

The first plan was one automaton for everything, in the host. We didn't build it, and so have no figures for it:

| option | why not |
|---|---|
| one automaton of all patterns, built for each run | it makes a dependent load for each byte, which alone is more than the 0.14 ns a byte that the target leaves. Patterns with `.*` multiply each other's states |
| an automaton for each row, built with the binary | each run would store them in its world, which is otherwise 260 bytes, and a chain of exceptions needs more than one line anyway |
| cues alone, in the host (chosen) | a near miss is recorded too. Repeats are dropped, and 64 MiB of different ones stop the run by name |

The cues need no compiler, and the verdict compiles a row's pattern only once a line has its cue.

**The sieve.** A cue of seven bytes covers an aligned word of four wherever it lies, so one word in four bytes is hashed into a set of 32,768 bits, eight words to a branch.
It needs no vector register. A shorter cue of the scenario's shortens the stride.

## Figures

Seconds of CPU for a whole run, as the median of five and then the worst, with old and new builds in turn. The machine's 32 cores had a load of 45 to 80, so the spread is wide.
These are from before the cues were anchored at their rarest words.

| run | before | after |
|---|---|---|
| 200,000 writes of 4 KiB to a file, binary | 0.45, 0.54 | 0.46, 0.49 |
| the same, of one JSON line again and again | 1.70, 1.74 | 0.57, 0.63 |
| the same, of a varied log | 2.30, 2.34 | 0.86, 0.95 |
| 50,000 such writes of text to a socket | 0.59, 0.63 | 0.19, 0.24 |
| 63 MB of output, one check | 0.76, 0.88 | 0.63, 0.65 |
| the same, 100 checks (three runs before) | 13.8, 14.3 | 0.71, 0.82 |
| one check, with `stop_at_first_failure` | 0.93, 1.15 | 0.52, 0.62 |
| 100 checks, with it (three runs before) | 37.1, 38.9 | 1.09, 1.12 |
| `echo hello` (60 runs, median only) | 0.057 | 0.057 |

The aim was that text costs at most 1.3 times other bytes, and 100 checks 3 times one. The checks meet it. The repeated line cost 1.23 times as much under a load of 50, and 1.43 under one of 170.
A varied log misses: 1.15 in writes of 100 bytes, 1.6 in 4 KiB, and 2.1 in 64 KiB, where the call itself costs little. Anchoring each cue at its rarest words, and not its first, took the last from 0.70 s to 0.55 s.
What is left is half the sieve's loop, at seven instructions a word, and half the eleven words in each 4 KiB that pass it in vain, such as `sert` and `cept`.
A table of bytes would halve the loop, but takes 32 KiB for each host that prints, in place of 4.

## What went wrong on the way

- **A passage for each thread.** It seemed to keep two failing threads apart. But Python's threads share the buffer of `sys.stderr`, so one writes another's last line, and a relay such as `cat`
  mixes them anyway. Eight threads that were each refused a connection failed 5 seeds of 12. Now the end of a thread takes the lines of its whole process, and every exception counts that comes
  before all have named one: 0 of 40, and 40 of 40 with one real failure among them.
- **One time for a passage.** Such a passage may stay open for hours, and a later panic in it had the time of its first line. Each cue has its own now.
- **One stream for descriptor 2.** A Python that starts with it closed writes a `.pyc` file there, and the report that followed was glued to that file's last line. Each file behind it is a stream.
- **Phrases alone.** "Exception in callback" is also in `asyncio`'s source, so copying that was a report. Those rows now ask for the line that follows.
- **A flood** of 250,000 different reports took 290 s, since each was sought among all last words, and made a manifest of 81 MB. It takes about a second, and lists 16 of a kind.

## Threads

Unbuffered, Python writes an exception's line in four pieces, and other threads' text lands between them. Buffered, one thread may write another's line. A host can't tell which it has before it.

| option | |
|---|---|
| cut lines for each thread, in the host | loses a report in a buffer that two threads flush in turn |
| the same, but only after short writes | a guess, and an explicit flush defeats it |
| record both cuttings, and count both | keeps every false blame, and counts exceptions twice |
| record who wrote each piece, and let the verdict choose (chosen) | the sieve still makes one pass. The verdict has the patterns, so it can refuse a reading that loses a match |

None of the first three was built. Giving a `KeyError` 24 more lines, for a relay's sake, would have made each repeat of it a different passage. So those lines are only held, and dropped unless a link follows.

We guessed that a thread would seldom write another's line. Beside a busy logger it did so in seven of eight seeds, headings included, with up to 104 lines between two frames.
So among several threads a passage takes all lines for 100 ms after a heading. A logged line that looks like an exception can then come from the failing thread itself, and is blamed.

**The main thread.** Take `raise ValueError` as a program's last statement, and the same inside `try`, with `traceback.print_exc()`. Both write the same bytes from the same thread, and then wait on the same futex for the other threads.
They differ in an exit status that never leaves the interpreter. So both fail ([as undecided](bugs/handled-at-top-blamed.md)). To blame every traceback that begins at `<module>` would be simpler, but would hit each client that logs and retries in a loop at its top level.
The host therefore adds one fact, in Linux's terms: the main thread was never woken from its last futex with no timeout.

**A relay** writes all pieces as one thread. `ConnectionRefusedErrorWARNING:root:tick` in its copy could be the name of any class, so that fails too ([as undecided](bugs/relayed-pieces-blamed.md)).

## Readiness and histories

Masked runs and the following of who may have kept an old line are gone. A host notes the files that have got a service's sign, and in which start. Once one is read or mapped, a later start
that prints the sign is undecided. That gives up on a wrapper that searches its server's log, which needs a port now, and it catches `tail -f` of an unlisted log, which passed.
A log still passes over copies for checks and triggers, but a sign that looks like a copy makes the start undecided, and not late.

A line of a history that goes to an unlisted file, a socket or a device, or through a pipe that any program but `cat`, `dd` or `tee` reads, makes the check undecided. The one exception is a relay's
second copy, since `client | tee file` is how people keep a history. A line that is still in a pipe at the end counts, because its operation has begun.

## What it doesn't do

- A check with no literal text of two bytes has no cue, and with `stop_at_first_failure` each such check is stepped over each line. A hundred of those cost 26 times one.
- In a relay's copy a link takes the latest exception, whichever thread's that was. The original on descriptor 2 is judged too, but one on a piped stdout is not.
