gravity: 3
kind: false failure
summary: "A native program that reads its own code, as a self-test does, sees the patches and fails."
tried: "Without protection keys on every machine, a page that runs can be read. The program fails loudly, and passes under `execution: counted`."
