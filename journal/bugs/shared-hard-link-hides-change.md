# A hard link hides a change in a shared volume

**How it showed.** A service changes a file of a shared volume through a hard link, another reads the old contents, and the run passes.

**Found by:** an independent test of import.

**Cause.** A change is recorded only under the name that was opened.

**Fix.** `link` counts as a change of its source, and as a lasting look at it.

**Test.** `containers.rs`: `a_hard_link_hides_no_change`.

**Cost.** A look at the source stops the run even if the link is never used.
