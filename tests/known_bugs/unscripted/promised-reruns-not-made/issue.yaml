gravity: 3
kind: wrong answer
summary: "Overlapping sweeps may share a rerun that each of them promises."
