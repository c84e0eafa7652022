gravity: 2
kind: wrong answer
summary: "Saving or restoring a snapshot of a preforking server copies its shared pages for every process with the memory guard locked out: 2,300 MiB under a memory_budget of 250 MiB, for a run that needs 53."
