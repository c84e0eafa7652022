# Open: a program that copies a report of its very own code is blamed for it

**How it showed.** A server in Rust rotates its old log, which has a panic from before the run, and serves on. The run could not be decided. So it goes if the original was excused, or came from a peer that runs the same program.

**Cause.** A report on another descriptor than stderr is taken for [its writer's own](panic-hook-hides-defect.md) if the writer's code has the places that it names.

**Why it is open.** We have built no fix, since both that we know would let a defect pass. If text that the process has read didn't count, a server that replays its log and then fails in the same place would pass.
If the panic had to be on a thread's stack, one that a logger's thread writes later would. `harmless_reports` settles it. `tests/known_bugs/verdicts/own-report-copied-blamed` shows it.
