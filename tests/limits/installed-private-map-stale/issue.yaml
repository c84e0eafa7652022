gravity: 3
kind: wrong answer
summary: "A writable private mapping of an installed file misses a later write to that file."
