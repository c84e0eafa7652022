gravity: 3
kind: wrong answer
summary: "Beyond the first 4,096 files or 128 MiB of a scenario's folders, a sweep judges a file that no seed has read yet by its times. `cp -p` over one with several hard links can then mix two builds, and a `touch` stops the sweep once."
