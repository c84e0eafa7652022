gravity: 3
kind: wrong answer
summary: "`--follow` omits the output from before a snapshot, and \"never ready again\" names the old program after an upgrade."
