gravity: 3
kind: wrong answer
summary: "The load and the disk's traffic read as zero, less than 32 MiB of zeros isn't resident, and a container's limit on CPU slows nothing."
