gravity: 3
kind: false pass
summary: "A failed child that never listened on a port, and that nobody waits for, passes if a later fault or the shutdown kills its parent."
