gravity: 2
kind: hang
summary: "Of three keepers, one that restarts waits for a dead one."
