gravity: 1
kind: false failure
summary: "The ordinary log line before a fatal one is part of the evidence, so one known or allowed bug is new for each key or name in that line, which 0.11.0 took for one."
