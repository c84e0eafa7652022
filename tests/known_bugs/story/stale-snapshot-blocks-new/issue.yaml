gravity: 2
kind: waste
summary: "A large snapshot of an earlier scenario, build or boot is never evicted for a new one that would fit in its place, so all seeds of all later forked sweeps begin at time zero."
