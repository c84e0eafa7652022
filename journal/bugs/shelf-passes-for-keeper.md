# A shelf's certificate passed for a keeper's

**How it showed.** While a keeper was down, a server with the plan of the shelf on its machine took its port. Readers were told that a failed seed had passed, and the other keepers talked to it.

**Cause.** Callers checked only the host in a certificate.

**Fix.** Every request to a server goes through one `Dialer`, which also demands that server's role and name (`fleet/src/tls.rs`). Certificates have always had both, so no plan changes.

**Test.** `neither_a_client_nor_a_keeper_takes_a_shelf_for_the_keeper_on_its_machine` and `nor_is_a_keeper_taken_for_the_shelf` in `tests/tests/keepers/impostors.rs`.

**Cost.** None.

**Found by:** an independent test of the fleet's guards.
