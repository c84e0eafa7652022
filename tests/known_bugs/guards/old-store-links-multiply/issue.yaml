gravity: 3
kind: hole
summary: "64 hard links to one sparse file of 256 kB in a store of format 4 take results to 2 GB."
