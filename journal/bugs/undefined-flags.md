# Open: undefined flags are the vendor's

**How it shows.** After `imul`, `bsf` or `div`, some flags differ between Intel and AMD. A program that looks at them, or prints a signal's context, can have another digest on the other make.

**Cause.** Those instructions run on the real processor, also when they are counted.

**Why it stays.** They are among the commonest, so a trap for each would make every program a thousand times slower. Compilers never read such a flag. The kernel [leaves them out](../../crates/kernel/src/run/spin.rs) when it compares a poller's rounds. We had only one make of processor to try.

**Script.** `tests/known_bugs/digests/undefined-flags`.
