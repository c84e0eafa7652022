gravity: 2
kind: false pass
summary: "A failed task that is kept and never awaited passes, since nothing leaves its process."
tried: "Until the run ends, the program is the same as a correct one that awaits the task a moment later."
