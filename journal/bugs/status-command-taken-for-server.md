# A status command was taken for the server

**How it showed.** A script ran a command that printed the sign of `ready`, and exited with 1 since not all was up yet. The run failed.

**Cause.** The first program to print the sign was [judged as the server](wrapper-drops-status.md).

**Fix.** It is not, if another process of the service has listened, it hasn't, and it ends within a second of the sign. Each condition alone would excuse real servers. [They are narrower now](early-death-taken-for-status.md).

**Test.** `entry_points::a_status_command_that_prints_the_sign_is_not_the_server`.

**Cost.** A script can drop the status of a worker that fails in silence within 100 ms of its sign, beside a listener.

**Found by:** an independent test of verdicts.
