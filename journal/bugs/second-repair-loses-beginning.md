# A second repair left a forked run without its beginning

**How it showed.** A repair gives each fact its own frame. When the fact that ties a blob to its beginning rotted later, the next repair passed, and the seed could never be fetched.

**Cause.** A blob was adopted only if a list of its facts had a gap, and that list lacked this one.

**Fix.** The list is gone. A repair derives all facts from all blobs, and commits those that the ledger lacks. `fetch` takes a run's beginning from the run's own archive.

**Test.** `a_second_repair_ties_a_run_to_its_beginning_again` in `tests/tests/damage.rs`.

**Cost.** `sweep --verify` reads each blob of a folder or a bucket twice, and three times if the journal is damaged. Not measured.

**Found by:** an independent test of the operator's tools.
