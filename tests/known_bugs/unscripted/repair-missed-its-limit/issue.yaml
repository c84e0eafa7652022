gravity: 3
kind: hang
summary: "Repair once left 3,559 blobs short of copies after 300 s. It has been batched since, and not tried at that size again."
