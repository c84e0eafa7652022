gravity: 3
kind: wrong answer
summary: "A large process that the sample of a run's memory misses isn't counted, so a worker may admit too many runs."
