gravity: 3
kind: false pass
summary: "A loop that keeps storing into over 12,000 scattered pages of a mapped sparse file can then store into their neighbours beyond disk_size, where ext4 gives SIGBUS."
