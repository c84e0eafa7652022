# One keeper's wrong date ended the workers

**How it showed.** A keeper's date jumped past the plans' end for ten seconds. Its workers and submitters exited with 2, which their units don't restart.

**Cause.** A client took any 403 as final, even one for an expiry that its own clock contradicted.

**Fix.** A server's word that a plan has expired is an outage: in TLS, and as a 403, which then has `Retry-After`. A client tries the other keepers, and ends only when its own date agrees, or the plan is revoked.

**Test.** `a_keeper_whose_date_is_past_the_plans_ends_no_worker` in `workers/health.rs`.

**Cost.** A client whose own clock is slow waits, and says why, where it was refused. Clients of 0.11.0 still exit.

**Found by** an independent test of the fleet.
