gravity: 3
kind: lost data
summary: "Results calls a seed passed whose trace has rotted."
