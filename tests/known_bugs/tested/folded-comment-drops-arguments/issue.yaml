gravity: 2
kind: false pass
summary: "A comment line inside a folded args or checker's run silently drops all the arguments after it, so a checker runs without its --strict and passes."
