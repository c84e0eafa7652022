gravity: 2
kind: wrong answer
summary: "A hunt on a fleet whose first run was cheap spends several times its --core-time, and more on a larger fleet, since results that have come in never stop it."
