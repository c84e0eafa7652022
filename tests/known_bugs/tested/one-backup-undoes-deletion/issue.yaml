gravity: 3
kind: wrong answer
summary: "One keeper restored from a backup of before an earlier rollback makes the two current keepers drop a confirmed deletion when all restart, and the deleted store is back."
