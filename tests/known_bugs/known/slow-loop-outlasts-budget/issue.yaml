gravity: 2
kind: hang
summary: "A loop that misses the cache holds virtual time for all hosts far beyond cpu_budget: no end after 122 s of CPU with a budget of 20 s."
