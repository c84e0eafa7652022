gravity: 3
kind: wrong answer
summary: "coverage counts the lines after a crash as reached, up to the next branch."
