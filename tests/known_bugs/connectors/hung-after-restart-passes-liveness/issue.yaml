gravity: 2
kind: false pass
summary: "A server with only a liveness probe (delay 60 s) that hangs for good after a kill, 160 s before the end, passes; 0.1.0 failed it."
