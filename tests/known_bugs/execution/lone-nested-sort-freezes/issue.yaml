gravity: 3
kind: hang
summary: "A lone job that sorts ten million numbers with a GNU C nested function passed in 11 s, and is now counted and reaches 8 ms of simulated time in 50 s, past its cpu_budget, with a warning that doesn't name execution: native."
