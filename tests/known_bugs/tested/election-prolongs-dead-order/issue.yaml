gravity: 1
kind: waste
summary: "An election restarts the 30 s of `--end-with-submitter`."
