gravity: 2
kind: wrong answer
summary: "The differences from Linux that the limits list are silent, such as split hard links, counters that stay zero, and a default route with no gateway."
