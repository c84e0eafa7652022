gravity: 3
kind: wrong answer
summary: "Only a summary names the statuses that parents collected. `results`, the report and JUnit don't."
