gravity: 1
kind: false pass
summary: "A measure between two hosts takes only the first span with each id, so failovers of 1 s, 50 s and for ever pass max: ..2s and reached: 100%."
