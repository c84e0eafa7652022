gravity: 3
kind: lost data
summary: "If all keepers go back to recent snapshots of their whole disks, and for an hour no shelf or client with a later receipt calls, an earlier retention is in force again. A fleet with a bucket has no shelves."
