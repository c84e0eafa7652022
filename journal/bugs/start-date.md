# A server that refuses the year 2000 could not be started

**How it showed.** The manual moved the date with a `clock_jump` at 0. With `faults_after`, that jump waited for the server, which waited for the date.

**Cause.** Every run began on 2000-01-01, and the date was set by a fault.

**Fix.** `general.date`, whose default is 2027-01-01. See [the date and the defaults](../date-and-defaults.md).

**Test.** `tests/tests/dates.rs`, and `crates/scenario/tests/scenario/defaults.rs`.

**Cost.** One field in a host's plan.

**Found by:** a trial as a new user.
