gravity: 2
kind: false pass
summary: "A background subshell that tells of a loss through tee or cat, searches, and exits with 1 still passes as a silent grep, while one that only wrote a data file now fails."
