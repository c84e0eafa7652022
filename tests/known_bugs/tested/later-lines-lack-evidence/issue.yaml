gravity: 1
kind: false pass
summary: "Only the first line of a Python exception's or a Rust panic's message is evidence, so with one such failure known or allowed, another that differs in its later lines passes."
