gravity: 2
kind: hang
summary: "A slowdown, not a freeze: runs in separate containers (network namespaces) on one machine all pin themselves to its lowest processors, so each of four gets 25% of one while the rest idle, and nothing says so."
