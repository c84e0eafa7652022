gravity: 2
kind: crash
summary: "A ten-second jump of one keeper's date past the plans' end makes workers and submitters exit with 2, and the worker's unit never restarts them."
