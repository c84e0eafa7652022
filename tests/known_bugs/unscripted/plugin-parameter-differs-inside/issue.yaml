gravity: 2
kind: false pass
summary: "A pytest test whose parameter comes from an environment variable, and has a positional id, runs with another value inside the simulation, and can pass."
