gravity: 2
kind: wrong answer
summary: "In the manual's one-line style, environment: { PEERS: db0:80,db1:80 } silently gives PEERS only its first peer, and makes empty variables of the others."
