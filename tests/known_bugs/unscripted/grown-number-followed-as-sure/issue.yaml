gravity: 3
kind: wrong answer
summary: "`trace follow` calls a hop sure when a number in the message has gained digits."
