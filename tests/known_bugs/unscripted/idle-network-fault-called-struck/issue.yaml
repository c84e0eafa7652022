gravity: 2
kind: false pass
summary: "A listed partition, link, dns_failure or hold of a whole host counts as struck though no packet met it."
