# `explain` found no excerpt for most stalls of Driftnet

**How it showed.** In three of four chaotic Driftnets of 390 hosts, the whole run was searched. Two core-minutes were too few for that.

**Cause.** The first cast often lacks the circuit's last relay. The bisection then ends at that relay's last packet, so the next cast was to have it too. But it got every host that sends to that relay as well, which was over half of the run, and so was never tried.

**Fix.** Only the missing host joins. There are up to three small casts before the large one, and none is tried twice.

**Test.** `a_race_among_many_hosts_is_found_in_an_excerpt` in `explain.rs`. Seeds 2 to 7 each needed a second cast, of 7 to 11 hosts, and were shown within two core-minutes. Seeds 2 and 3 had run out of time before.

**Cost.** Where no excerpt helps, up to two more are tried, each for two to four whole runs.

**Found by:** CI.
