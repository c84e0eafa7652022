gravity: 2
kind: false pass
summary: "On a fleet's worker, a checker that computes the name of a file beside the scenario finds none, and may pass. So does one whose file is hidden, or lies beyond 1,000 others."
