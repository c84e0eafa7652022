gravity: 3
kind: wrong answer
summary: "shrink and explain can take two bugs with one ending for each other."
