# A slow `anytime_` command was taken to hang

**How it showed.** A correct package whose `anytime_` command took 90 s was undecided. No setting gave it longer, and the printed entry of `allow` would have excused a real hang too.

**Cause.** The [wait for such commands](hung-command-passes.md) was a fixed minute after the faults, while drivers often end in the first seconds of a ten-minute run.

**Fix.** The composer also waits until three times its `duration` have passed, which by default leaves the last command two fifths of the run. The failure names that key.

**Test.** `an_anytime_command_that_takes_minutes_passes` in `tests/tests/test_commands.rs`.

**Found by** an independent test of the verdicts.
