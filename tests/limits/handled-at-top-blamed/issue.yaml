gravity: 2
kind: false failure
summary: "An exception that Python handles and logs at its top level, before it waits for good, leaves the run undecided."
