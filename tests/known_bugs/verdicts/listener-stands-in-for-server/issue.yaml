gravity: 2
kind: false pass
summary: "If ready names no port, a server that exits with 0 can pass as a launcher while a helper of it listens, as in \"exporter & exec server\". So it does while a helper has written the line of ready, or is all that is left when the probe succeeds. Name its port in ready."
