# Harmless sharing stopped a run

**How it showed.** Two services appended to one log that neither read, or gave a folder the same owner, and the run stopped with `SharedVolume`.

**Found by:** an independent test of import.

**Cause.** Every lookup counted as seeing all of a file, and every opening for writing as a change.

**Fix.** Looks and changes have kinds, and one table says which can meet. An opening that makes a missing file learns only whether its user may. Two services that both run `mkdir -p` for one folder [still stop](shared-mkdir-stops-run.md), and so do [those that ask for a status first](shared-idle-look-stops-run.md).

**Test.** `containers.rs`: `a_change_that_nobody_could_see_stops_no_run`.

**Cost.** The record `Shared` has more kinds. Each host's copy of a common log has only its own lines.
