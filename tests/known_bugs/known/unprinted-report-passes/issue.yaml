gravity: 2
kind: false pass
summary: "A traceback passes in a log that is compressed or only sent."
