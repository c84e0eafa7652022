gravity: 3
kind: wrong advice
summary: "The manual's trace scenario RUN > run41.yaml in the scenario's folder gives another digest for Python guests, which list that folder."
