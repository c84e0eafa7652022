gravity: 2
kind: false pass
summary: "A failed task that is kept and never awaited passes, since nothing leaves its process."
