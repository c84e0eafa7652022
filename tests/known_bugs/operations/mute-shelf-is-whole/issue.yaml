gravity: 1
kind: hang
summary: "A shelf that can't call the keepers (one-way cut, inbound-only firewall) refuses all clients, so no run finishes, while the status says \"serving\" and \"whole\"; 0.9.0 works there."
