# Watching first stores used up a process's real mappings

**How it showed.** A seed with 30,000 guarded stacks passed until another seed had left a note that the host must be watched. Then it ended with 4, as did any seed that needed both.

**Cause.** The watch kept up to 4,096 runs of pages open, at two real mappings each, however many the guest had.

**Fix.** If Linux refuses a change to the guest's mappings, the watch closes all its runs and the call is made again, as parking already did. An error with a cached note also [leads to a plan without it](../ladder-of-plans.md).

**Test.** `a_watched_program_gets_the_mappings_that_it_would_have_on_linux` in `ladder.rs`.

**Cost.** Such a program takes more faults.

**Found by:** an independent test of the engine.
