gravity: 3
kind: crash
summary: "A worker exits at a job that it can't parse."
