gravity: 2
kind: waste
summary: "A trace that a killed worker had stored stays on its shelf for up to a day after its store is deleted, since only a standing order makes the keepers look for strays."
