# The random series of socket calls steered round our differences

**How it showed.** `socket_random` used a TCP socket only once, never shut an unconnected one, read no zero bytes from it, and took away an error on
Unix streams. (K53)

**Cause.** Each detour hid a difference from Linux.

**Fix.** They are gone. That showed five more differences, which are fixed: a port that was bound after a reset was lost, a disconnect gave up a port
that was only bound, `connect` after a late `shutdown` gives `EINVAL`, a listener that was shut ends its connections, and nothing can be sent to a Unix client that was shut before it connected. The detours that are left are where Linux's versions differ, as on one socket both listening and connecting.

**Test.** `tests/guests/socket_random.c`. 70,000 further series agreed with Linux 7.3.

**Cost.** Nothing.

**Found by** the review that began this round of fixes (K53).
