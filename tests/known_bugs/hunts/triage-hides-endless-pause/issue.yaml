gravity: 3
kind: wrong answer
summary: "A pause that never ends is taken for a brief delay, and left out of the last faults of results --failures, the report and JUnit."
