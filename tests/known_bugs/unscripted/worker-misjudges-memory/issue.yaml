gravity: 3
kind: waste
summary: "Workers judge memory by a sweep's mean run, so a large run can be killed, and must be made again."
