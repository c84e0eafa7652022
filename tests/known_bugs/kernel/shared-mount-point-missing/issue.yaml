gravity: 3
kind: wrong answer
summary: "A container's mount point or working_dir inside a shared volume doesn't appear in the other containers' copies."
