gravity: 2
kind: false pass
summary: "Stores into a mapped sparse file ignore disk_size: 64 MiB are stored and synced on a disk of 1 MiB and the run passes, where ext4 gives SIGBUS."
