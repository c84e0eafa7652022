gravity: 3
kind: false pass
summary: "If hosts take turns to print one id, and each answers only its own line, a measure takes those for requests, and its bound passes."
