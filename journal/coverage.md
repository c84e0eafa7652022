# Saying what was tested

A hunt that passed looked the same whether or not it had crashed a host or reached a recovery path.

## Faults and assertions

A result in the ledger has the *kinds* of fault that struck, and no counts. A survey keeps equal results once, and counts would make each one different. The kinds follow the fact as a
trailer, in format 2. A second fact for each run would have added to the keepers' load, and a new variant would have had to be matched wherever a result is.

The first version counted every strike. A kill of a process that had ended, or a reset that found no connection, then counted as tested. Now the rule of listed faults decides.

## Line coverage

| option | cost against a plain replay | |
|---|---|---|
| one-shot breakpoints, a prototype | 1.05 to 1.2 | It changes bytes that guests can read, and misses pages in doubt. Counted code would need a second mechanism |
| note each block that the translator takes | below | chosen: one mechanism for native, counted and generated pages, and no byte changes |
| either, in every run of a hunt | | Guidance by coverage was 0.67 times as efficient as fresh seeds, so only those who ask pay, in a replay |

A file with a table of lines gets no native page. The translator charges for a block as ever, but emits only its first basic block, so nothing is translated before it runs.
The blocks go to the engine beside the trace, and so the replay's digest can be compared.

| CPU seconds, three times in turn on a busy machine | `replay` | `coverage` |
|---|---|---|
| a server in Go | 0.63, 0.88, 0.90 | 1.20, 1.52, 1.35 |
| the same on four CPUs, counted | 2.73, 2.25, 2.06 | 3.23, 3.46, 3.44 |
| a server in Rust | 0.34, 0.40, 0.49 | 0.37, 0.39, 0.39 |
| a hunt of 30 runs of the Go server, once | 26 for the hunt | 50 |

On unoptimized C it agrees with gcov on every line that has code. The tests of spins, counting, the processor and conformance were partly run with a replay for coverage after each run.
All but three of some 480 kept their digests. Those three set the trap flag, or jump into the middle of instructions that vendors take differently. The command then fails. [The trap flag](bugs/stepping-program-uncovered.md) has since been mended.

Three things were easy to miss. The instructions before a syscall run in a trampoline, and are mapped back. A counted process never sends the engine a program that it has unpacked, so
coverage does. A cache that is kept for the next program would hide that program's blocks, so it is flushed.

LCOV gets only lines. The table of lines doesn't say whether an inlined function has run.
