# A pause cleared a recovery that hung

**How it showed.** A server that hung for good passed if a pause of 10 ms struck only in the control that goes on, or if a pause spanned the run's end.

**Cause.** The control took any halt for the end of the recovery, and a recovery that was paused at the end got no control.

**Fix.** Only a fault that ends the process clears a recovery. A pause puts its time off.

**Test.** `open_recoveries::a_pause_hides_no_hang_and_costs_no_slow_server_its_time`.

**Cost.** A server that is paused for good amid a recovery costs four controls.

**Found by** an independent test of the fixes to verdicts.
