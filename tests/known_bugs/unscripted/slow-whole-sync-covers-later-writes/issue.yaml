gravity: 2
kind: false pass
summary: "Under slow_disk, sync, syncfs and a write with O_SYNC still save what is written while they wait."
