gravity: 2
kind: hole
summary: "A worker or a store's writer can forge a result."
tried: "Only a second run by somebody else shows that a result is true. On a fleet, a forger's certificate can be revoked."
