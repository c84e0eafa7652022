# Tidelock's own private files had the runs beside them refused

**How it showed.** `tidelock shrink` of any scenario that runs a Python script from its own folder ended with "the run no longer fails", unless the output was in another folder.
After `tidelock cluster fleet`, every run of such a scenario beside `fleet` exited with 2, and advised opening the fleet's credentials to everybody.
Under `umask 077` a second `known add` did the same.

**Found by:** [an independent test of the command line and of upgrades](../command-line.md#an-independent-test-of-the-command-line-and-of-upgrades). No release had it.

**Cause.** A private entry that guests don't see, and that has no label, [is refused](renamed-closed-run-shown.md) when a guest lists its folder, as Python does. Three writers made just such entries:
`shrink` its `best.yaml`, with mode 600, `cluster` its folder, and `known add` the file that replaces the old one. A test's folder is private as a whole, and there the rule never applies, so no test saw it.

**Fix.** All three put the label on. `best.yaml` is also no more private than the run that it comes from, so `shrink` needs no labels for an ordinary run.

**What is left.** A cluster's folder is still refused on a file system without labels, and so is one of an earlier release until `cluster` is started on it. So is what a shell saves under a strict umask
in a more open folder, as by `shrink RUN > small.yaml`. The error names the entry, and to move it is the cure.

**Tests.** `nothing_that_a_command_writes_beside_a_scenario_has_its_runs_refused` in `hidden_files.rs`, and `a_scenario_beside_a_cluster_runs_and_does_not_see_it` in `fleet/cluster.rs`.

**Cost.** One call for each of those entries.
