gravity: 3
kind: false failure
summary: "A program that walks through both a run's folder and the cache still leaves a run without a result, if its checker sees a bind of the project."
