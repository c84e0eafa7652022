# The scenario's own DNS records kept a host's old address

**How it showed.** After `new_address`, a record with the value `{address:proxy}` led nowhere for good.

**Cause.** The placeholder became fixed bytes when the scenario was read.

**Fix.** An A or AAAA record with a placeholder keeps its host. A literal address stays as it is written.

**Test.** `a_record_follows_the_host_that_it_names_and_a_literal_one_stays` in `tests/tests/network_aims.rs`.

**Cost.** Not measured.

**Found by:** an independent test of the simulated kernel.
