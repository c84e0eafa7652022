gravity: 3
kind: waste
summary: "explain finds no excerpt for some stalls of Driftnet, and searches the whole run."
