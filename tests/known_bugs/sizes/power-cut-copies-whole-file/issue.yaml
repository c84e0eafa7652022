gravity: 2
kind: waste
summary: "Each power cut copies the whole of every file that has a dirty page, so 30 cuts with a 300 MiB log take 14 times the CPU of 30 kills, and a cut takes 1.5 s with 1 GiB."
