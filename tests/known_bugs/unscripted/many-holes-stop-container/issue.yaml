gravity: 3
kind: false failure
summary: "A container with a limit on memory can stop the run with MemoryLimit too early, once its touched pages have over 8,192 holes between them."
