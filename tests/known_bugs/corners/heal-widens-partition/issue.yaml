gravity: 2
kind: false failure
summary: "A heal anywhere in the scenario makes a partition of one client from its NAT cut its neighbour off too."
