gravity: 2
kind: false pass
summary: "A server that has gone into the background or has no ready passes though its master later exits with 0, if exactly one of its forks still has the listening socket."
