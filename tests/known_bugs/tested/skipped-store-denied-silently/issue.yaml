gravity: 2
kind: wrong answer
summary: "While a keeper is skipped, results says that a store which only its journal has holds no sweep, and a hunt with a failure there exits with 0, both without the promised warning."
