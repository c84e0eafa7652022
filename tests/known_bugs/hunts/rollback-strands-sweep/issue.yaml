gravity: 3
kind: hang
summary: "After all keepers are restored, an attached sweep whose receipts were deleted gives no warning and waits beside an idle worker for an order that is gone."
