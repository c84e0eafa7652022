gravity: 3
kind: hole
summary: "Until an earlier release's receipts have moved, a stranger's plan with that fleet's id sees the facts of one, but no file."
