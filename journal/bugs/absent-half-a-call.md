# The advised `absent` line took away half of a feature

**How it showed.** With the advised `process_vm_readv:other_process`, MPICH tried the call on itself, took it for present, and aborted at its first `EPERM`.

**Cause.** The advice repeated the name of the gap. But programs ask for some features by trying a part that we have.

**Fix.** The advice names all that must go: both calls that copy between processes; `socket:IPPROTO_SCTP` for any gap in SCTP; and `setsockopt:SO_ZEROCOPY` for `MSG_ZEROCOPY`. The old entries still do what they did.

**Test.** `absent::a_program_with_a_fallback_passes_with_the_advised_line`.

**Cost.** None.

**Found by:** an independent test of real programs.
