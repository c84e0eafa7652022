# A shrunk scenario could never pass

**How it showed.** Once its bug was fixed, it was undecided.

**Cause.** It kept a fork that came after its new stop time.

**Fix.** Such a fork is left out, and its seed becomes the scenario's.

**Test.** `shrunk_forks::a_fork_that_is_no_longer_reached_is_left_out`.

**Cost.** None.

**Found by:** an independent test of earlier fixes.
