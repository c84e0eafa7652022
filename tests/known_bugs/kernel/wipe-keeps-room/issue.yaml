gravity: 2
kind: false failure
summary: "A whole-disk wipe never gives the room back, so a replica that fetches its 6 MB again on an empty disk of 10 MB gets ENOSPC and is blamed."
