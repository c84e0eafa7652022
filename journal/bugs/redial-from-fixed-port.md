# A fixed port could not dial the same peer again

**How it showed.** A client that binds its port, closes and dials again got `EADDRNOTAVAIL` for 60 s.

**Cause.** A connection in TIME_WAIT made room only on loopback. Linux has that rule only for ports that `connect` chooses.

**Fix.** For a bound socket it always makes room, and so does an orphan in FIN_WAIT2, which Linux keeps in the same form.

**Test.** `a_socket_with_a_fixed_port_dials_again_through_time_wait` in `crates/net/tests/net/scripts/closing.rs`.

**Cost.** Nothing.

**Found by** the review that began this round of fixes.
