gravity: 2
kind: wrong answer
summary: "A volume is filled from the image of a service that mounts it with nocopy. If that service comes first, the others that share it lack their own files."
