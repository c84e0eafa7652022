gravity: 2
kind: false failure
summary: "A post-install Job that calls its chart's Service and relies on backoffLimit fails the run, since its tries are refused until the first readiness probe."
