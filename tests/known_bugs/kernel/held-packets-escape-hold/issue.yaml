gravity: 3
kind: wrong answer
summary: "Packets caught by one hold go on when it ends, in the middle of a second hold that overlaps it."
