gravity: 2
kind: hole
summary: "A worker or a store's writer can forge a result. Certificates never expire, and can't be revoked."
no_fix: "Only a second run by somebody else shows that a result is true. Expiry and revocation are possible, and not built."
