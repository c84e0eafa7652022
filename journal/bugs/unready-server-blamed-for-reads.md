# A server with no `ready` was blamed for refusing to start

**How it showed.** Its reads failed at a start, it exited in its own words, and the run failed.

**Cause.** [That was excused](disk-errors-blame-servers.md) only before a sign of readiness, which shows that it has served nobody.

**Fix.** The supervisor notes whether a start has sent on any socket. A server with no sign is still starting if it has not, and its reads failed in its first second. The second alone would excuse a quick server that has answered wrongly, and the silence alone a worker that only uses files. A step is never excused so.

**Test.** `evidence::a_server_with_no_sign_may_refuse_to_start_until_it_has_sent_something`.

**Cost.** Each send looks up its process. Not measured.

**Found by:** the author of that earlier fix.
