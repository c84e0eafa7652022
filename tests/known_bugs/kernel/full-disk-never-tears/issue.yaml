gravity: 2
kind: false pass
summary: "At the end of disk_size a write of up to 64 KiB is never short, so a log that confirms a torn record passes, and ENOSPC comes with 44 KiB free."
