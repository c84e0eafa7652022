gravity: 2
kind: false pass
summary: "An exit for a lost confirmed record passes because an earlier warning named the disk's error."
