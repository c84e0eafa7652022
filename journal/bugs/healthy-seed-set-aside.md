# Machines that die as often as a run ends can get a healthy seed set aside

**How it shows.** Three workers in a row outlive a control run and die during the seed. It is set aside by name, and the sweep exits with 4, until `--retry`.

**Why it stays open.** A seed that kills its workers [leaves the same records](healthy-set-aside.md), so any rule that gives up after some number of deaths does so in both cases, and one that never does lets one seed end every worker.

**Weighed.** On paper: a drawn number of control runs, or more deaths where the fleet loses many workers anyway. Either makes it rarer, and lets a seed that does kill take more workers. Neither was built.

**Found by:** the author of the control run.
