gravity: 3
kind: wrong answer
summary: "Beyond the first 4,096 files or 128 MiB of a scenario's folders, a sweep judges a file that no seed has read yet by its times. A `touch` then stops the sweep once. `cp -p` over one with several hard links can mix two builds, if it is beyond those 4,096 or keeps its size and time. A file beyond them that a build deletes is taken as missing."
