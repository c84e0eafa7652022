gravity: 2
kind: crash
summary: "In a cgroups-v1 container the kernel's memory counts as spare, so a run of thousands of hosts is killed with nothing parked: the full Driftnet dies in 2,300 MiB."
