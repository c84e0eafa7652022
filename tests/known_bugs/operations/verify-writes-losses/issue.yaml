gravity: 3
kind: wrong answer
summary: "`verify`, which \"only reads\", records losses in a half-restored store, and `results` then calls whole traces missing."
