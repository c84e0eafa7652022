# Programs beside a server were blamed at its stop

**How it showed.** A script's trap ended a `nats-server`, whose usual answer is 1, or a background loop whose job answers `SIGTERM` with 1. Each graceful stop failed.

**Cause.** [Every listener was judged](quick-shutdown-failure-passes.md), and [the children of every shell were told](su-shell-drops-request.md).

**Fix.** Once a listener has given the sign, the others are their script's business. Below a shell that another shell started, only servers are told.

**Test.** `entry_points::a_script_may_end_what_runs_beside_its_server_as_it_likes`.

**Cost.** If no listener has given the sign, all are still judged.

**Found by:** an independent test of the fixes for verdicts.
