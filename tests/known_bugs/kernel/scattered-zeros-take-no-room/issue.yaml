gravity: 3
kind: false pass
summary: "In a loop over more than 12,288 scattered pages of a mapped file, stores of zeros into the holes between them escape disk_size."
