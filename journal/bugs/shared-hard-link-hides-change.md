# A hard link hides a change in a shared volume

**How it showed.** A service changes a file of a shared volume through a hard link, another reads the old contents, and the run passes.

**Found by:** an independent test of import.

**Cause.** A change is recorded only under the name that was opened.

**Fix.** None yet. `link` could count as a change of its source. That was not tried, for lack of time.

**Test.** `tests/known_bugs/connectors/shared-hard-link-hides-change`, which is expected to fail.

**Cost.** None.
