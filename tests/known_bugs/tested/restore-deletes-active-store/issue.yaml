gravity: 2
kind: lost data
summary: "After all keepers are restored, an unchanged retention goes by the backup's date of last use and at once deletes a store that was used since, with confirmed results that receipts would have restored."
