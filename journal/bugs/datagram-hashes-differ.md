# One datagram had three hashes in the trace

**How it showed.** Moved by `sendto` and `recvfrom`, it had one hash in each call and a third in its packet. So it was with `sendmsg`,
`writev` and their kin.

**Cause.** A call had one hash, of all that it read and wrote: the address and the `iovec` too.

**Fix.** A call has two: of its buffer, and of the rest. The record has 16 bits of each, so `diff` still names a call in which only the
address differs, and the digest covers all 64.

**Test.** `a_datagram_has_one_hash_however_it_is_moved_and_diff_still_sees_its_address` in `tests/tests/views.rs`.

**Cost.** Digests change. The new bits are in a call's shape, and take about 7 bytes before compression when they differ from those of the
last such call.

**Found by** the review that began this round of fixes.
