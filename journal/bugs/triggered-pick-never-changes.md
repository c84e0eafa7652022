# A fault that a line set off always picked one host

**How it showed.** Twenty kills with `on_output` and `pick: 1` struck the same one of five servers.

**Cause.** Such a fault is drawn as one occurrence.

**Fix.** It keeps its `pick` when it is drawn, and gets a `draw`, from which 64 picks follow. Each part of the fault has a bit for each pick that includes it, and a host tests the bit of its count of passes. So all is still drawn before the run, a partition gets the right other side each time, and the written scenario has the same digest. Drawing in the host would have needed a partition's two sides there.

**Test.** `fault_draws::each_line_or_call_picks_anew_and_so_does_the_written_scenario`.

**Cost.** The picks repeat after 64 passes, and a watched host has a trigger for each candidate; not measured. An `upgrade` is still picked once.

**Found by:** an independent test of verdicts.
