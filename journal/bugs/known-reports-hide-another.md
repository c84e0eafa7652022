# Sixteen known reports hid a new one

**Found by** an independent test of nightly hunts.

**Symptom.** A program made 16 known reports of one kind and then a new one, and the night passed.

**Cause.** Reports beyond 16 alike were dropped from the verdict, so that a flood would bury no other failure.

**Fix.** The rest are one more failure, whose signature has the first of them and a hash of the others' signatures. A plain "and more" could itself have become known.

**Test.** `known.rs`: `no_number_of_known_reports_hides_a_new_one`.
