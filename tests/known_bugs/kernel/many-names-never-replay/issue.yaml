gravity: 2
kind: wrong answer
summary: "A run that makes 150,000 temporary names in a bound folder passes within its memory_budget, but its replay always exits with 4."
