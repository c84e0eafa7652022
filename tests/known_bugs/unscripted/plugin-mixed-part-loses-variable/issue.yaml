gravity: 3
kind: false pass
summary: "One string, date or number of a pytest parameter that is made from both the clock and an environment variable is made anew inside the simulation, where that variable is unset."
