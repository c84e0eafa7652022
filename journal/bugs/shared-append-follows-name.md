# Appends to a rotated shared log went to the new file

**How it showed.** One container rotated a log that another kept open. The new file grew, so a test that the server reopens its log passed, though it never did.

**Found by:** an independent test of import.

**Cause.** A notice names its file by path, and the hearer appended to whatever had that name in its copy.

**Fix.** A host repeats no change at or below a name that it has itself moved or removed. A look there then stops the run, and so does one at the [renamed file](shared-folder-rename-hides-writes.md).

**Test.** `containers.rs`: `a_rename_hides_no_change`.

**Cost.** None.
