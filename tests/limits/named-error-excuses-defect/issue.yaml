gravity: 2
kind: false pass
summary: "An exit for a mishandled error of the disk passes if its fatal message also names that error, unless a check sees the damage."
