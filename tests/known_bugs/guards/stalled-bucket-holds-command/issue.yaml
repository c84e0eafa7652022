gravity: 2
kind: hang
summary: "A bucket that falls silent in the middle of an answer holds fetch for a minute per MiB still to come, 17 minutes for one range, where the manual says 20 s."
