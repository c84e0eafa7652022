gravity: 2
kind: wrong answer
summary: "A link fault with peers, direction or ports adds no latency to packets that leave their uplink during it but arrive after it (all of them, if it is shorter than the path), so they come 500 ms early and verify passes."
