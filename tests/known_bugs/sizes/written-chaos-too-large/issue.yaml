gravity: 2
kind: wrong answer
summary: "trace scenario of the chaotic full Driftnet over 45 s takes 8 GB, exits with 0, and prints a scenario that run refuses as too large."
