gravity: 2
kind: lost data
summary: "After a restore, setting the unchanged retention again as the manual says deletes at once, by the backup's idle date, a store that was used since, and its user's receipts can't bring the results back."
