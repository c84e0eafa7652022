gravity: 3
kind: waste
summary: "A sweep that is resumed on a new machine runs a finished seed again."
tried: "Only a run shows which files a seed really reads. A machine that believed the store would let its writers test guesses at private files. Without the scenario nothing is repeated."
