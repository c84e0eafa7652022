gravity: 2
kind: lost data
summary: "Upgraded keepers free a file that a client of 2d8b375 has just uploaded, if a deleted store once had it, so that client's sweep exits with 0 and its store lacks an input."
