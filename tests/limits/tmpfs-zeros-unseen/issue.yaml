gravity: 3
kind: wrong answer
summary: "On tmpfs, stored zeros can stay a hole after a very scattered loop."
