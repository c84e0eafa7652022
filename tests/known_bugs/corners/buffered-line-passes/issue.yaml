gravity: 2
kind: false pass
summary: "must_not_print passes when a running Python server has printed the line into its stdout buffer, and no page warns of it."
