gravity: 2
kind: false pass
summary: "Node.js fills 300 MiB of WebAssembly memory in a container with a limit of 128 MiB, and the run passes."
