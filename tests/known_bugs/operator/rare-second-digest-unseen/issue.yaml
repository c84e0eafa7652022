gravity: 3
kind: second digest
summary: "By default only 1% of seeds are run twice, so a rarer second digest goes unseen."
