# A keeper that had stood still served a revoked plan

**Found by** an independent test of the fleet, before any release had it.

**How it showed.** One of three keepers was paused, a user was revoked, and that user's requests waited at the paused keeper. In two tries of four it committed the user's fact when it woke.
Once it also showed them a fact that was committed after the revocation. `fleet revoke` had exited with 1 and named that keeper, but had spoken of two minutes, and a pause can be of any length.

**Cause.** A keeper admitted a client by its own journal, and by the outcome of its last round, however old. The round that brought the journal up to date came after that, as part of the answer.

**Fix.** A keeper whose last good round began over 5 s ago makes a round before it admits anybody. That is as long as `fleet revoke` waits for a silent server.
A round before every request would be exact, but would double the rounds that each call waits for.

**Test.** `a_keeper_that_has_stood_still_through_a_revocation_wakes_to_refuse_that_plan` in `workers/certificates.rs`.

**What is left.** The age is by the monotonic clock, so it misses a machine that was frozen together with that clock. Such a keeper can admit the plan until it has caught up.
