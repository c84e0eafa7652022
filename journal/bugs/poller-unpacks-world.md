# One polling daemon kept a whole world from being packed

**How it showed.** With `--pack`, a seed in which one daemon napped had a real process for every host in its [control](slowed-job-passes.md), and in the run too if that daemon had a job. A world that fits only packed had no result.

**Cause.** A metered host couldn't [yet](pollers-cannot-be-packed.md) be packed, and packing was turned off for any table that had one.

**Fix.** The engine leaves only the metered hosts out of its packs, and learns nothing about their kind.

**Test.** `hosts_beside_a_metered_one_stay_packed` in `polling.rs`.

**Cost.** None.

**Found by:** not recorded.
