gravity: 3
kind: lost data
summary: "A skipped keeper that returns from an older snapshot of its whole disk ends the warning, though confirmed seeds may be gone."
