gravity: 2
kind: false pass
summary: "A pytest plugin that is loaded with addopts = -p NAME is silently left out inside the simulation, so its autouse fixture never runs and a failing test passes."
