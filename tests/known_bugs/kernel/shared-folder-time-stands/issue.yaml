gravity: 3
kind: wrong answer
summary: "A shared folder's time of modification doesn't move when another container removes or renames a file in it, and no run stops for that."
