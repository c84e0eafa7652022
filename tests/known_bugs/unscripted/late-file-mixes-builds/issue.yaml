gravity: 3
kind: false pass
summary: "A file that only a late seed reads can come from a newer build, if it is rebuilt before any other."
