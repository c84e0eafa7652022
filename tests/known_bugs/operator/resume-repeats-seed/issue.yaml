gravity: 3
kind: waste
summary: "A sweep that is resumed on a new machine runs a finished seed again."
