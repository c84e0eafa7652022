gravity: 3
kind: crash
summary: "A jar of 1 kB in the catalog, with a deeply nested annotation, overflows the stack and aborts Tidelock before any guest runs."
