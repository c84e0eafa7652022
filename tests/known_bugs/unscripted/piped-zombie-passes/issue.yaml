gravity: 3
kind: false pass
summary: "A failed child that nobody has waited for by the run's end passes if its stdout was piped or closed."
