# A reload by a successor was taken for a death

**How it showed.** A daemon that answered `SIGHUP` by forking and exiting counted as killed for good. Later kills missed it, and no reboot started it.

**Cause.** Any exit of a leader that answered a signal brought the service down.

**Fix.** An exit with 0 after a signal that doesn't ask to end is a reload, if it leaves a process that was started after the signal. For a server in the foreground that successor becomes the process whose final state is judged.

**Test.** `services::states_and_verdicts_agree_with_a_model`, with `SIGHUP`.

**Cost.** The supervisor's records in the trace are new, so digests change.

**Found by** the review that began this round of fixes.
