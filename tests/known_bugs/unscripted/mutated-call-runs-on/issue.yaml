gravity: 3
kind: hang
summary: "The call mutator's seed 1409976887 runs on for minutes."
