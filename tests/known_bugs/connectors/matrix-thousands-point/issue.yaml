gravity: 3
kind: wrong answer
summary: "In a CSV matrix with decimal commas, the round trip 1.231 is read as 1.231 ms with no warning."
