# A shell began earlier than it was asked to

**How it showed.** In a run that a named error had stopped, `shell --at` showed files that were up to two latencies too old.

**Cause.** Hosts were taken to be idle in that stretch, which they are only after an orderly end.

**Fix.** Such a time is refused, and the latest possible one is named.

**Test.** `faithful_tools::a_shell_after_a_named_error_names_the_latest_time`.

**Cost.** None.

**Found by:** an independent test of the tools.
