# Servers were blamed for refusing to start on a failing disk

**How it showed.** Under chaos of the disk, etcd failed in 13 of 40 seeds with `panic: cannot open database (invalid database)`. PostgreSQL blames its configuration file.

**Cause.** An end was excused only if its words named the error.

**Fix.** The supervisor records when a start gives up before its sign of readiness, promptly, and with only reads failed. Then the control alone decides, also for Go's
own call of `panic`. etcd now fails in none of those 40 seeds. Excusing any end after a failed read was rejected: a server that is ready may have answered wrongly.

**Test.** `a_server_may_refuse_to_start_in_its_own_words_if_only_reads_have_failed` in `tests/tests/evidence.rs`.

**Cost.** Not measured.

**Found by:** an independent test of verdicts.
