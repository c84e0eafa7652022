# Some omitted limits still change a verdict

**How it showed.** A service wrote 8 MiB to a tmpfs of 1 MiB, and the run passed.

**Found by:** the author of [the other guards](../container-guards.md), by going through the importer's omissions.

**Cause.** Room is counted for a whole host, and tasks are not counted for a container.

**Fix.** None yet, and none was tried. Refusing these keys would refuse most charts, since every claim has a size.

**Test.** `tests/known_bugs/connectors/omitted-limits-pass`, which is expected to fail.

**Cost.** None.
