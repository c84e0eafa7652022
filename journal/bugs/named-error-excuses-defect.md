# A server that went on after an error of the disk was excused by naming it later

**How it showed.** A server ignored a failed write, and exited 300 ms later since that record was missing. Its message had the stale `errno`, and the run passed.

**Cause.** The fatal message could come up to ten seconds after the error.

**Fix.** The end is in doubt unless its last words name the error within 100 ms of the latest one, not counting what faults held up. [The design](../unjudged.md) has the options and the price.

**What is left.** A server that is quicker than that passes, and so does one that warns at once and names the error again.

**Test.** `ends_giving_up::an_exit_is_excused_only_if_its_last_second_names_the_error`, which used to let nine seconds pass, and `planted.rs`.

**Cost.** A server that is silent for longer before it gives up needs an entry with `after: disk_error`.

**Found by** an independent review of the known issues.
