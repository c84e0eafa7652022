# All addresses shared one set of ephemeral ports

**How it showed.** `bind` to port 0 failed once 28,232 ports were held on any of the host's addresses.

**Cause.** A port counted as free only if nobody held it at all.

**Fix.** It is free if no holder's address and interface overlap the new socket's.

**Test.** `each_address_has_all_the_ephemeral_ports` in `crates/net/tests/net/sockets.rs`.

**Cost.** Nothing.

**Found by** the review that began this round of fixes.
