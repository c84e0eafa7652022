# No keeper could join a cluster whose founder was paused at the wrong moment

**Found by:** the test of a keeper that goes back with its memory, which hung in 2 of about 35 runs on a busy machine.

**How it showed.** One of three keepers was paused just after they had founded their cluster. Its replacement's etcd then ended twice a second with "incompatible with current running cluster", while the other two served.

**Cause.** etcd's first leader asks every member for its version, and sets no limit on the wait for an answer. Until that comes the cluster has no version, and no etcd can join it.

**Fix.** While the cluster has no version, the keeper whose etcd leads has another member lead, every 20 s. That one asks anew. To end the leader's etcd would have cost the majority.

**Test.** `a_keeper_joins_though_a_founder_fell_silent_when_it_was_asked_for_its_version` in `tests/tests/keepers/starts.rs`.

**Cost.** One more call to etcd for each membership. A hand-over to the silent member holds commits up until etcd calls it off.
