gravity: 3
kind: wrong answer
summary: "A report can show an abandoned connect as stuck."
