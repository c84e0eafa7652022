gravity: 3
kind: false pass
summary: "A background subshell that ends with `echo reason >&2; exit 1` passes if nobody waits for it and its parent runs on."
