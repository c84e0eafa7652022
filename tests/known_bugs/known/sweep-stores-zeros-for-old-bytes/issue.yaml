gravity: 3
kind: wrong answer
summary: "A fetched run has zeros for an appended file's old bytes, where the plain run has the bytes, and fetch doesn't say so."
