gravity: 3
kind: wrong answer
summary: "import may put a rendered chart that shows no sign of its namespace into that of other objects."
