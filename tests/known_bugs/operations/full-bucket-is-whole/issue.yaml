gravity: 1
kind: wrong answer
summary: "A fleet whose bucket refuses every write finishes no run, and `fleet status` and its metric call it whole."
