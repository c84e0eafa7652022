gravity: 2
kind: false pass
summary: "Under pytest a measure with no hosts includes the test's own host, so a broken bound on traffic passes and a kept bound on reached fails."
