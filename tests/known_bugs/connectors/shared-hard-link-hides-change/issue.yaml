gravity: 3
kind: false pass
summary: "A service changes a file of a shared volume through a hard link, another reads the old contents, and the run passes."
