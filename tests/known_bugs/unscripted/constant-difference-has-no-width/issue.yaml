gravity: 3
kind: wrong answer
summary: "`compare` gives an interval of no width for a difference that is the same, and not zero, in every seed."
