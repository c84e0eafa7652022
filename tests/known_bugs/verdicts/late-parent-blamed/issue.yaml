gravity: 2
kind: false failure
summary: "A server that exits over a second after its child has given up and named the disk's error, as PostgreSQL can under failed_sync, is blamed for not naming it."
