gravity: 3
kind: waste
summary: "Copies that the ledger never heard of, a dead keeper's mirrors and a dead attempt's parts are never deleted."
