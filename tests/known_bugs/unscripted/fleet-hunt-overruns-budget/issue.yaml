gravity: 3
kind: wrong answer
summary: "A hunt on a fleet can still spend half as much again as a small `--core-time`, where one machine keeps within 5%."
