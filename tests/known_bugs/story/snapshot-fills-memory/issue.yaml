gravity: 2
kind: crash
summary: "A worker saves snapshots outside its --cache, even on a tmpfs, where under a memory limit that kills the run and leaves a draft holding the memory, so every seed of a forked sweep is set aside."
