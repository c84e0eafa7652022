gravity: 3
kind: wrong answer
summary: "A hold with direction in ends early when its host reboots."
