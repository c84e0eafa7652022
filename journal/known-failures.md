# Known failures, and a report to triage from

**Problem.** One known failure kept every night red. A store's report had signatures and commands, so it took ten fetched runs of MinIO to learn that they were one symptom.
Signatures could not be compared between nights: a crash had an address, a report a line's number, and a history only its check's name, so that a stale read hid behind a missing object.

## What names a crash

A signature has to stay through a rebuild and still tell bugs apart. Where the two conflict, we take the error that shows a known failure as new, which costs one `known add`.

| name | through a rebuild | four crashes in one `main` | |
|---|---|---|---|
| file and address | no | 4 signatures | as it was |
| the function | yes | 1 | an existing test refused it |
| the function, and the line within it | not if the function is edited above | 4 | not built: it needs DWARF, and the function under repair is the one that is edited |
| **the function, and whether it reads, writes or calls which other** | yes, also from `-O0` to `-O2 -g -fno-plt` | 4 | chosen |

The offset of the field that is read would tell more apart, but moves with a structure's layout, and splits one use after free into several. We left it out.
A stripped file has no names, so its function is found in `.eh_frame` and named by the kinds of its instructions. If another function has the same shape, the address stays.

A report lost its line. What tells two apart now is the function, for Python also the statement, and for Rust and JavaScript the column.
`shrink` had relied on the line to keep to one bug, so a failure has it as `source_line`.

## How a known failure could hide a new one

| it could end | so |
|---|---|
| the hunt, or a sweep with `--stop-at-first-failure` | only a new one counts as found |
| the run, by `stop_at_first_failure` | `--known` sets that to `false` in the scenario's text |
| the search of a register's history | the reads that could give the same anomaly are left out, and the rest is searched again, at most three times |
| the check of a queue, by an invented message | losses and repeats are looked for all the same |

A flag beside the scenario, like `--chaos`, would have had to go into a sweep's definition, a run's settings and every variant. The text is in all of those already.
A check of transactions [goes on past its first anomaly](bugs/known-cycle-hides-another.md) too.

An assertion that no run meets also kept a night red, and a known failure can be its cause. It can be known, but only by name: a hunt that stops at its first run has met none, and would have made them all known.

## Where the examples come from

| | cost | |
|---|---|---|
| each result carries its text and lines | kilobytes for each failed run in every keeper, and no two results share a row's pattern any more | not built |
| **read the smallest run of each signature when asked** | a second pass over the ledger, and five runs a signature | chosen; old stores get examples too |

What `shrink` finds is kept in the user's cache, as `explain`'s result is. A new kind of fact would take it to other machines, but the released build refuses a ledger that has one.

On a store of 5,000 short runs, of which 1,530 had failed, `results --json` took 0.21 core-seconds and `report` 0.24, against 0.15 for plain `results`.
`trace output` has to unpack every run. That took 3.5 ms each, three quarters of it in making and removing files, so it now leaves out `hosts/`.
