gravity: 3
kind: wrong answer
summary: "The first rate that a fleet's status showed was once five times too high."
