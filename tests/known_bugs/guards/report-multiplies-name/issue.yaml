gravity: 3
kind: hole
summary: "report of a stranger's journal of 349 kB takes 962 MiB, since a long scenario name is spelled out for every seed."
