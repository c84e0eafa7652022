gravity: 2
kind: wrong answer
summary: "Faults of the disk spare mappings, directories and writeback."
