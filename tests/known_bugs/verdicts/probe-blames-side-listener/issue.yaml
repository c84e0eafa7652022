gravity: 2
kind: false failure
summary: "If a `run` probe tests a worker that has no port, a side program that is the service's only listener is taken for the server, and its handled failure fails the run."
