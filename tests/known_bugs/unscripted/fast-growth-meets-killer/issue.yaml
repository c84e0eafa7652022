gravity: 2
kind: crash
summary: "Guests that grow fast meet Linux's killer, and containers on one machine misjudge its process ids and memory."
