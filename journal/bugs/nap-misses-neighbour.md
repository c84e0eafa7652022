# A poller napped through another poller's store

**How it showed.** One process polled and counted, and raised a flag without leaving its loop. Another, which yielded until the flag was up, saw it up to 100 ms late, where 1 ms is promised.

**Cause.** A poller's steps disturb no nap, and a proof that a thread only waits held until the next disturbance.

**Fix.** A proof names the memory that it is about. It earns a nap only while every other poller that can reach that memory has the same proof.

**Test.** `a_poller_sees_in_time_what_another_poller_stores` in `polling.rs`.

**Cost.** Pollers in two processes that share memory never have the same proof, so they nap only if they are daemons.

**Found by:** not recorded.
