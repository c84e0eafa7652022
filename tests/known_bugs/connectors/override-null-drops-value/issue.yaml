gravity: 3
kind: wrong answer
summary: "An empty user: in an override file drops the earlier value, which Compose 5.5.1 keeps, so a service runs as root."
