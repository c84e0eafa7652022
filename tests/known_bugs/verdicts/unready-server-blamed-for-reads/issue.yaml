gravity: 3
kind: false failure
summary: "A server with no ready is still blamed for refusing to start when chaos fails its reads."
