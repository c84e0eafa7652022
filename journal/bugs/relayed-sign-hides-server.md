# A dead server passed behind `tee`

**How it showed.** `server | tee log` with `ready: { prints: up }` passed, though the server had exited with 3. With a port as its sign it failed.

**Cause.** A script [may not drop the status](wrapper-drops-status.md) of the program that gave the sign. But `tee` printed that, and nobody knew who had written it.

**Fix.** Until a service has such a program, what it writes to pipes is searched for the sign, and each pipe keeps the sign's first author. When the reader of that pipe prints the sign, the author has given it, even if it has failed meanwhile. A sign that no relay prints, as in `status | grep -q up`, still says nothing.

**Test.** `entry_points::a_server_whose_sign_a_relay_prints_is_judged_as_without_that`, and `a_command_whose_sign_no_relay_prints_is_not_the_server`.

**Cost.** Those writes pass through the sieve of lines. Not measured.

**Found by:** an independent test of verdicts.
