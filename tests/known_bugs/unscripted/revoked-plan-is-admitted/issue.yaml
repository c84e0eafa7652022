gravity: 2
kind: hole
summary: "A frozen keeper, a shelf that is cut off, or a rollback admits a revoked plan. Servers' certificates can't be revoked."
