gravity: 3
kind: false pass
summary: "An exit for a mishandled error of the disk passes if its fatal message names that error within 100 ms, or the service named it then, unless a check sees the damage."
tried: "A correct server that gives up makes the same calls and prints the same line. Only a check of what clients were told can part the two."
