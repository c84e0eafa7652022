gravity: 3
kind: hang
summary: "A shelf whose date is past the plans' end refuses all clients. The status and the submitter say so, but no run finishes if the fleet needs that shelf."
