# A test command that hung passed

**How it showed.** An `anytime_` command slept for ever, and the sweep passed. So did a driver that hung in only some runs, whose `finally_` then never ran, and one that never ended beside an `eventually_`.

**Cause.** The composer killed an `anytime_` command a minute after all others, and logged that as it logs a kill by a fault. A hung driver only made a claim, which any other execution met.

**Fix.** Antithesis's guide to test commands, in `antithesishq/antithesis-skills`, requires each to exit, and has a built-in property for that.

| the command | now |
|---|---|
| an `anytime_` one that outlasts the drivers and the faults by a minute | is logged as `overdue` and killed, and the run is undecided |
| a driver or an `anytime_` one that is running at the stop time, a minute or more after its last start | undecided. The minute spares a shrunk run, which stops amid its drivers |
| a driver that an `eventually_` has waited for in vain | must end in some run of the sweep. Chaos may have held it up, so the run isn't blamed |

A monitor that is meant to run until it is killed looks the same, so the failure prints an entry of `allow` with `signal: SIGKILL`.

That guide has also come to say that nothing runs beside a last command, which may be destructive, where an older reference lets `anytime_` commands complete. They now complete first, which suits both.
To kill them at once, as it says of `eventually_`, would hide every hang in such a template. A `finally_` still runs after a fault has killed an `anytime_` command, which is one check more than Antithesis makes.

**Test.** `a_command_that_never_ends_passes_only_if_it_may_be_killed` and `a_command_that_hangs_only_now_and_then_fails_and_a_slow_one_passes` in `tests/tests/test_commands.rs`.

**Found by:** not recorded.
