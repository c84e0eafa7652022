gravity: 2
kind: hang
summary: "446 readers on real machines hung for ten minutes after an election. The fix has been tried only with 250 local readers."
