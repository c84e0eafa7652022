# A fleet whose names ended in a dot never started

**How it showed.** Every client said that the certificates were not of this fleet.

**Cause.** The dot was copied into the certificate, where RFC 5280 has none.

**Fix.** `Address::host` leaves it out, so both spellings are also one machine. The resolver still gets the dot. Such a fleet never stored anything, and must be planned again.

**Test.** `a_name_may_end_in_a_dot` in `tests/tests/keepers/names.rs`.

**Cost.** None.

**Found by:** an independent test of what Tidelock assumes of its machine.
