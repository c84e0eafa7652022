gravity: 3
kind: lost data
summary: "fleet retention --keep NAME@ID, as fleet stores lists a split name, is confirmed but never matches, and that store is deleted for good."
