# The status called a fleet whole whose keepers had no room for an input

**How it showed.** Each had 40 MB free, and no sweep could begin.

**Cause.** Only a keeper that didn't serve could be full, and the verdict didn't look at that.

**Fix.** A keeper with under 160 MB free is full whatever its standing, and the fleet is then not whole.

**Test.** `an_input_that_does_not_fit_keeps_no_keeper_out_and_a_full_one_is_named` in `tests/tests/keepers/inputs.rs`.

**Cost.** For a whole fleet, a keeper needs about 290 MB beside its journal and inputs, since etcd takes 128 MB.

**Found by:** an independent test of the fleet.
