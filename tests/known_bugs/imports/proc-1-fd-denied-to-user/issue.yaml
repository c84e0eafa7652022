gravity: 2
kind: false failure
summary: "A container that doesn't run as root can't write to /proc/1/fd/1."
