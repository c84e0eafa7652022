gravity: 3
kind: wrong answer
summary: "A Unix socket takes 121 writes of 1,000 bytes (Linux 93) and 246 of 100 (Linux 278), unlisted, so a deadlock can be hidden or invented."
