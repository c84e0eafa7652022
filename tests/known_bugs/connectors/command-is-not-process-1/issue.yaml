gravity: 2
kind: false pass
summary: "A container's command has another id than 1, so one that would take its own stale pid file for a rival's passes."
