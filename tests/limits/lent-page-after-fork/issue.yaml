gravity: 3
kind: wrong answer
summary: "A pipe's reader sees the first store after a fork into a page that vmsplice has lent."
