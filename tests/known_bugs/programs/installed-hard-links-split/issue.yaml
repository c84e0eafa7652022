gravity: 3
kind: wrong answer
summary: "Two hard links among the files that a host starts with are separate files, so a write by one name doesn't show by the other."
