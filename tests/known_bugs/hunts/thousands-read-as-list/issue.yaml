gravity: 3
kind: wrong answer
summary: "--seeds 1..2,500 runs three seeds, since that is also how a list is written."
