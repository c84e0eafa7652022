gravity: 2
kind: wrong answer
summary: "After keepers are restored from before a replacement of the shelves, all runs are called lost and can't be fetched, though each has two whole copies on serving shelves, which no command takes back."
