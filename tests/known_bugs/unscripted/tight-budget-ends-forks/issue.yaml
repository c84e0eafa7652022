gravity: 3
kind: false failure
summary: "On a busy machine, a process that forks under a tight memory_budget can end the run as out of memory, though parking would have made room. The run has no result."
