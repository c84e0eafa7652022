gravity: 3
kind: waste
summary: "A run that is within a few MiB of its memory_budget while it saves a snapshot sometimes begins again, and saves none. No result changes."
