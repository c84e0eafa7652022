# A defect was excused if its report was redirected

**How it showed.** With `2> /dev/null`, or stderr in a file that is not among the `logs`, a double free after a disk error passed, and so did a failed assertion under a `restart` policy.

**Cause.** [The reason](double-free-excused.md) was looked for only in recorded output.

**Fix.** The kernel keeps the end of what each process tries to write to descriptor 2, even if the write fails. If the process fails, that goes into the trace as `Event::LastWords`. It gives a reason, and is no output for checks.

**Test.** `services::a_defect_is_not_excused_for_being_reported_where_nobody_looks`.

**Cost.** Up to 64 KiB for each process with a redirected stderr. The trace has a new event.

**Found by:** not recorded.
