gravity: 3
kind: wrong answer
summary: "A restarted Compose service keeps its `tmpfs`, and a forced kill can come in the quiet period."
