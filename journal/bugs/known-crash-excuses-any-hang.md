# One known crash excused every hang

**How it showed.** A crash's consequences had to be listed with it. From then on a deadlock in every run passed the night.

**Cause.** Each signature was looked up alone.

**Fix.** A failure that followed from another in all its runs is listed with `follows`, and counts only after one of those causes. It is new if any run has it without.

**Test.** `a_consequence_is_known_only_beside_its_cause` in `known.rs`.

**Found by** an independent test of nightly hunts.
