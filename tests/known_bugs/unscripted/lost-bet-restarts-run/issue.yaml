gravity: 2
kind: waste
summary: "A lost bet, or a long stall of the machine, has a whole run begin again."
