# Open: a run is shown as finished while no copy of it counts

**How it showed.** Every shelf was stopped and emptied. `fleet status` said "0 copies that count", while `results` and a resumed sweep said "10 passed", with status 0 and no warning. That lasts while the shelves are away, and after their return until the audit reaches those copies.

**Cause.** `results` reads only the ledger, where a copy is sound until a fact says that it is lost. That a shelf is silent or not yet audited is known only in the elected keeper's memory.

**Options.** None was tried. To record a loss for each copy of a silent shelf would have workers rerun whole sweeps after every outage. A warning could come from the audit's report, but that takes up to seconds and is for the whole fleet, so it needs a report for one sweep first.

**Script.** `tests/known_bugs/unseen-loss/passed-before-the-audit/run.sh`.

**Found by** a reading of the fleet's code by somebody who had not written it.
