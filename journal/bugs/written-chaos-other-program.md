# A written scenario gave no result once its program had changed

**How it showed.** A scenario from `trace scenario` was run with a changed program, as to check a fix. It exited with 4, and passed once its `written_from` was deleted.

**Cause.** Every run [tried whether the chaos gives the same digest](written-chaos-other-control.md). Chaos strikes a changed program in other places than were written out, and there it drove it past its `cpu_budget`.

**Fix.** The section has the digest of the run that was written out, and the chaos is tried only for a run that has that digest. Any other is judged by its listed faults alone.

**Not chosen.** Ignoring a trial that runs out of its budget. The verdict could then depend on the machine's speed.

**Test.** `a_written_scenario_whose_program_has_changed_meets_none_of_its_chaos` in `chaos.rs`.

**Cost.** A `written_from` with no `digest` is refused; write the scenario again. Under a build that changes the digest, the section has no effect.

**Found by:** not recorded.
