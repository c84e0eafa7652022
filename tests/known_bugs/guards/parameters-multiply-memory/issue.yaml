gravity: 2
kind: crash
summary: "A stranger's store with 190 kB of parameters makes report --known or results --junit, which only read, take 3 GB and abort, growing with the square."
