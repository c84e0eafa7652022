gravity: 2
kind: hang
summary: "Under cgroup v2's memory.high a run neither parks nor exits with 4 but is throttled nearly to a standstill; under the same memory.max it passes in 9 s."
