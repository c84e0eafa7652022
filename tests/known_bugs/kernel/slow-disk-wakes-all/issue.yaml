gravity: 3
kind: waste
summary: "Under slow_disk each finished sync wakes all waiters, so 4,000 syncing threads take over 30 s of real time instead of under one."
