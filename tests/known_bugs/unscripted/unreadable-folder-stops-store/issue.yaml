gravity: 3
kind: hang
summary: "An unreadable folder among a store's blobs stops every command with status 4."
