gravity: 3
kind: wrong answer
summary: "shrink and explain can take two bugs with one ending for each other."
no_fix: "A program and its twin with the two checks swapped have the same trace under every set of faults, and need opposite answers."
