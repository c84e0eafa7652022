gravity: 3
kind: wrong answer
summary: "Two hard links among the inputs look like different files to a guest that compares them only by fstat and closes both. If it then copies one onto the other, the file is emptied."
tried: "Such a guest makes the calls of `cat one two`, after which a write must work. To show the links to readers would give a checkout and its copy different digests."
