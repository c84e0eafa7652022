gravity: 2
kind: wrong answer
summary: "The differences from Linux that the limits list are silent, such as counters that stay zero."
