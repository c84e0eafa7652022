# A helper that was slow to obey was blamed

**How it showed.** A test script ended with `kill $!`, and its JVM took 500 ms to exit with 143. Under chaos the run failed.

**Cause.** The helper had one second from its parent's end, in which pauses and stalls counted.

**Fix.** One that was asked to end before its parent did may take any time. For the others, pauses and stalls don't count.

**Test.** `entry_points::a_helper_that_its_script_has_told_to_end_may_take_its_time`.

**Cost.** None.

**Found by:** an independent test of verdicts.
