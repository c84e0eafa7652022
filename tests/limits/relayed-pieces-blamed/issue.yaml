gravity: 2
kind: false failure
summary: "A relay's copy of a harmless traceback that other threads have cut up leaves the run undecided."
