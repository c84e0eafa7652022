# `fleet audit` read no input

**How it showed.** Two keepers had an input that was cut short. The audit said "whole", so the operator replaced the disk with the last sound copy.

**Cause.** The audit read only blobs. Keepers went by the names of their files, and left a damaged one in place.

**Fix.** The audit has each keeper read and mend all its inputs, and is no pass unless all have. A damaged file is put aside, and the status compares each keeper's list with what sweeps need (`fleet/src/keeper/inputs/`).

**Test.** `an_audit_reads_and_mends_every_keepers_inputs` in `tests/tests/keepers/inputs.rs`.

**Cost.** An audit also takes as long as a keeper needs to hash its inputs. The status waits up to 3 s for a keeper that is silent or lacks one.

**Found by:** an independent test of the operator's tools.
