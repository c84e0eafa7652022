gravity: 2
kind: hole
summary: "A worker or a store's writer can forge a result. Certificates never expire, and can't be revoked."
