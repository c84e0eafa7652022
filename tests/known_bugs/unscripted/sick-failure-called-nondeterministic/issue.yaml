gravity: 3
kind: false failure
summary: "A sick machine's first failure becomes `NONDETERMINISTIC`."
