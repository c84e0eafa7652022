gravity: 3
kind: waste
summary: "Each address that a program adds costs a notice for every host in reach."
