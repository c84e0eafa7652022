# A correct MongoDB crashed, since a thread's `rseq` area was not rewritten

**How it showed.** MongoDB 8.3 with TCMalloc's per-CPU caches, and no fault, was blamed for a `SIGSEGV` after 58 s.

**Found by:** a trial as a new user.

**Cause.** TCMalloc keeps the "valid" bit of a cached pointer in `cpu_id_start`, and frees what that points to once the kernel must have wiped the bit. We wrote the word only after a change of affinity, or after a signal's handler had begun.
A sequence was aborted only if the thread had been interrupted, and another had run its own code since. A sequence with a wrong signature just went on.

**Fix.** One rule, Linux's: before a handler, and before a thread goes on that has blocked, was stopped or has seen another thread take a step, `notify_resume` checks and aborts the sequence, and writes the number. A bad sequence gets `SIGSEGV`.
`membarrier` needs nothing more, since its caller's step has switched the others out. To write the word after every call would have mended MongoDB too, but would cost every call a store, and TCMalloc its cache.

**Test.** `tests/guests/task_rseq.c`, native and counted, against the machine's Linux. That MongoDB passed its 90 s with three seeds, and with one when counted.

**Cost.** A read of 20 bytes after each switch or sleep. A call that doesn't block pays nothing.
