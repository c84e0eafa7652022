gravity: 1
kind: false pass
summary: "Without same_host, a client's answered requests are samples and its late ones missed, but unanswered ones count nowhere, so 8 lost of 10 pass as reached 100%."
