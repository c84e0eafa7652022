gravity: 3
kind: wrong answer
summary: "measures --with takes parameters' defaults and not the run's --set, so the run's own file gives 0% reached for 100%."
