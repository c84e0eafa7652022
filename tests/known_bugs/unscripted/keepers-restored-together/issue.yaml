gravity: 3
kind: lost data
summary: "A majority of keepers that is restored with its memory at one moment can deny a confirmed fact, until the other journal or a receipt brings it back. 0.11.0 noticed that once their dates had been put right."
