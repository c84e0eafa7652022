# A descendant's crash had no reason in its signature

**How it showed.** One bug had two signatures, and different bugs that abort in one place had the same.

**Cause.** Its stderr was filed under the scenario's process.

**Fix.** The reason is looked for in what the process itself wrote, which `Event::Output` now tells.

**Test.** `a_signature_has_a_descendants_reason_and_no_hosts_name`.

**Cost.** The trace's format.

**Found by** the review that began this round of fixes.
