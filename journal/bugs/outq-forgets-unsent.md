# `SIOCOUTQ` counted lost bytes as delivered

**How it showed.** After a reset or a timeout it gave 0, which programs take to mean that the peer has everything.

**Cause.** A failed connection frees its buffer by moving its sequence numbers back.

**Fix.** The sender keeps the two counts that it had when it failed.

**Test.** `tests/guests/socket_endings.c`.

**Cost.** Nothing.

**Found by** the review that began this round of fixes.
