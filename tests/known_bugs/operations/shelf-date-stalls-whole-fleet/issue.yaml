gravity: 2
kind: hang
summary: "A shelf whose date is past the plans' end refuses all clients, so no run finishes, while the status says \"serving\" and \"whole\" and the submitter names no cause."
