gravity: 2
kind: wrong answer
summary: "A trace that has rotted counts as finished until somebody reads it."
