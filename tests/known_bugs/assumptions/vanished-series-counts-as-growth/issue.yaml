gravity: 1
kind: false pass
summary: "A scrape with rate: true takes a series that goes away for a reset of the whole sum, so a node that sends nothing passes a bound on its least rate."
