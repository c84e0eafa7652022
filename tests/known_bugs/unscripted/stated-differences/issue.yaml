gravity: 2
kind: wrong answer
summary: "The differences from Linux that the limits list are silent, such as split hard links and counters that stay zero."
