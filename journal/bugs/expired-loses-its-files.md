# Expired runs became nondeterministic after a repair

**How it showed.** After damage to the list of files and a repair, each `fetch` of an expired seed recorded NONDETERMINISM for good.

**Cause.** Layers were restored only from traces, and an expired run has none. Its next run then lacked a file.

**Fix.** A repair also restores a layer from its offer. One expired run of each view that no trace shows counts as lost until it has been made again, and until then `fetch` runs no other of that view.

**Test.** `expired_runs_outlast_their_list_of_files` in `tests/tests/damage.rs`.

**Cost.** One run and one trace for each such view.

**Found by:** an independent test of the operator's tools.
