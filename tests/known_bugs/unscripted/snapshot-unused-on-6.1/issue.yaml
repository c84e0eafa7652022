gravity: 3
kind: waste
summary: "A snapshot once went unused on Linux 6.1, for an unknown reason. The digest was right."
