gravity: 3
kind: wrong answer
summary: "Behind a queue that is far shorter than a round trip, TCP gets a fifth more than on Linux."
