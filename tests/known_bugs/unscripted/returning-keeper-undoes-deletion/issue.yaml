gravity: 3
kind: waste
summary: "A skipped keeper that crashes while its journal is being merged may overrule a valid deletion, so that a deleted store returns."
