gravity: 2
kind: false failure
summary: "After new_address the scenario's own A record for that host keeps the dead address for good, so a correct client that resolves again is blamed."
