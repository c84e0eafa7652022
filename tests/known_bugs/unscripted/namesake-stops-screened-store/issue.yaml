gravity: 3
kind: false failure
summary: "A new file with a name like those that guests draw still stops a fleet's store that has screened or expired runs."
