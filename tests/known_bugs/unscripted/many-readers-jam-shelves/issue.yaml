gravity: 3
kind: hang
summary: "Soon after an election on a fleet with 165 shelves, 446 machines that each ran `results` at once had no answer after ten minutes. One alone took 13 s."
