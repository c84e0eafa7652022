# Redis was blamed for refusing to start, if its sign was a port

**How it showed.** With `ready: { port: 6379 }`, `io_error` and restarts, 17 of 60 seeds failed with `FATAL AOF MANIFEST FILE ERROR` or `Unexpected EOF reading RDB file`.

**Cause.** A server may refuse to start in its own words until it is ready, and Redis listens before it reads its files.

**Fix.** A server whose sign is a port also has the excuse of one with no sign: only reads have failed, in its first second, and it has sent nothing. 100 of 100 seeds then passed.

**Test.** `evidence::a_server_that_listens_before_it_loads_its_data_may_refuse_to_start`.

**Cost.** An exit for another reason passes in that second too, unless the control has it.

**Found by:** an independent test of verdicts.
