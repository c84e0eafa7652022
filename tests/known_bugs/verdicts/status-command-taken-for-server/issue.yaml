gravity: 2
kind: false failure
summary: "A status command that prints the sign of ready and exits with a failure is taken for the server, and fails the run."
