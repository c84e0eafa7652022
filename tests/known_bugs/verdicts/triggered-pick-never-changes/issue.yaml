gravity: 2
kind: wrong answer
summary: "With on_output or a call, pick chooses one victim for the whole run, not anew each time."
