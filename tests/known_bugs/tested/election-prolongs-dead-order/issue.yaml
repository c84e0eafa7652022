gravity: 1
kind: waste
summary: "An election restarts the 30 s of --end-with-submitter, so a dead submitter's order goes on taking workers for a minute or more."
