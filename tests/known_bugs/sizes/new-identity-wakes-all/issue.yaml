gravity: 2
kind: waste
summary: "Each new identity or address notifies every other host, so churn with new_identity costs the square of the population in time, memory and trace."
