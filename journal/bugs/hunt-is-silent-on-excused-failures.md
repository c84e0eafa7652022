# A hunt didn't name what it had let pass

**How it showed.** A client failed behind `| tee` in every run. A sweep's summary said so, and a hunt's didn't. Nor did it name the entries of `allow` that were used, or never were.

**Cause.** The two summaries are written apart, and only one had those lines.

**Fix.** A hunt's has them too.

**Test.** `hunt::a_hunt_names_what_has_passed_only_by_allow_or_by_its_parent`.

**Cost.** None.

**Found by** an independent test of hunts.
