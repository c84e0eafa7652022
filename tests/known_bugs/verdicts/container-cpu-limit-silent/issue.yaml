gravity: 2
kind: false pass
summary: "A job that overruns its container's `ulimits: cpu` passes, unless its host is counted."
