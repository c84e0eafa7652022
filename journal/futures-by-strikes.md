# A future leaves out strikes as they land

`explain` asks whether a run still fails if no fault begins from some time on. Its futures are scenario files, but a scenario can't say when an order
will be given, or when a line's delayed fault will land.

| option | why not, or why |
|---|---|
| Make each cue's time a suspect too | It does nothing for orders, and the turning point would be the cue, though the run can be saved until the strike. |
| Write orders out as listed faults | The driver would still give them, and its notices are part of the run. |
| Refuse the order | The driver would fail in another way, which shows nothing. |
| **Have the host leave out the strike, and answer as done** | One rule at the one place where all strikes begin. The past stays the same, so snapshots still serve. |

The time is `general.calm_from`. Faults that are set for a time stay the scenario's business, since the future's own hold is one.

A driver's `restart` after its `kill` is no harm, and a future without it would fail whatever the program did. For listed faults the scenario pairs those up.
For the others the host looks at its own state: a strike still begins if it ends something that is in force (`supervisor/calm.rs`).

No cost was measured.
