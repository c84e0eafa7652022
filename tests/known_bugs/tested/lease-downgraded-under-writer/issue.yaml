gravity: 3
kind: wrong answer
summary: "A write lease can be downgraded to a read lease while a writer waits in open, where Linux gives EAGAIN, and the writer then waits 45 s."
