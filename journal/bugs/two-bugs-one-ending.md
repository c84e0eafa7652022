# A limit: two bugs that leave the very same trace can stand in for each other

**How it shows.** A script reads two values, and exits with 7 in silence if either is wrong. `shrink` may keep the fault of the check that the original never reached.

**What was tried.** [Frames, last commands and last words](one-signature-two-bugs.md) tell other such bugs apart. Here they are all the same.

**Why no fix is possible.** Take the script, and its twin with the two checks swapped. With any set of faults the two make the same calls and end in the same way, so `shrink` gives both the same answer. Yet each needs the fault
that the other must not be left with. Only keeping both faults suits both. But any step at all can uncover a second bug in this way, as in `if fault; then exit 7; fi; exit 7`,
so a `shrink` that is never wrong could leave nothing out. Only the fixed program tells the two apart, and it doesn't exist yet.

**Script.** `tests/limits/two-bugs-one-ending`.

**Why it is a stated limit, and no open bug.** No observer can tell the two apart.

**Found by:** not recorded.
