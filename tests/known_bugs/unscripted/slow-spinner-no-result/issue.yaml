gravity: 3
kind: hang
summary: "A spinner that misses the cache in every round, or keeps moving new data, can use up cpu_budget and give no result."
