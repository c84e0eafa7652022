# `IP_PKTINFO` named the wrong local address

**How it showed.** A server that answers from `ipi_spec_dst` answered from its first address what was sent to its second.

**Cause.** The field was always the interface's first address.

**Fix.** It is the destination whenever that is one of the host's own.

**Test.** `a_second_address_is_used_as_on_linux` in `tests/tests/sockets.rs`.

**Cost.** Nothing.

**Found by** the review that began this round of fixes.
