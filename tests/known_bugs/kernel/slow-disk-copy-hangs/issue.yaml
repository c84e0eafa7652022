gravity: 3
kind: hang
summary: "Under slow_disk, copy_file_range or sendfile between two direct or synchronous files never returns."
