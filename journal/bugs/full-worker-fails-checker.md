# A nearly full worker failed seeds through their checker

**Found by:** an independent test of the fleet.

**How it showed.** A worker had room for a run but not for what its checker wrote. Every seed that it took was stored as failed.

**Cause.** Any ordinary exit status of a checker was a verdict.

**Fix.** A checker's failure counts only if a run that has passed still passes there. With no such control, the disk must have room. [The design](../machines-trouble.md) has the rest.

**Test.** `under_any_limit_on_disk_each_result_is_a_plain_runs` in `tests/tests/machines_trouble.rs`.

**Cost.** A seed that a checker fails takes one more run, or two on a tight machine. Not measured.
