gravity: 2
kind: false failure
summary: "A harmless exception in a thread, or at Python's top level, fails the run as in doubt."
