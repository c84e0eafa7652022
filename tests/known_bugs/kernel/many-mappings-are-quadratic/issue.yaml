gravity: 3
kind: waste
summary: "Growing, syncing or unmapping a mapped file walks all mappings, so 40,000 mapped files take 9 to 14 s against 1.5 s."
