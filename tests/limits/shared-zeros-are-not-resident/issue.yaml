gravity: 3
kind: wrong answer
summary: "Shared memory that a program has filled only with zeros doesn't count as resident, unless its container has a memory_limit."
