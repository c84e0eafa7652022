gravity: 3
kind: false pass
summary: "Under `--known`, two bugs with the same words and innermost frames are one, and so are a stripped Rust program's aborts, and Node.js's errors that differ only in `code`."
