gravity: 3
kind: wrong answer
summary: "A stalled worker can store a run that missed a file which was made meanwhile, with a name like those that guests draw."
