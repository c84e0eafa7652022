gravity: 3
kind: wrong answer
summary: "trace packets doesn't show the delay that a fault adds to one pair's incoming packets."
