gravity: 3
kind: false failure
summary: "A native program that reads its own code, as a self-test does, sees the patches and fails."
