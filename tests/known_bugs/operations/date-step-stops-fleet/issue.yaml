gravity: 1
kind: hang
summary: "With one of three keepers dead, a 2 s forward step of the date on a surviving keeper stops all reads and writes until the dead one returns."
