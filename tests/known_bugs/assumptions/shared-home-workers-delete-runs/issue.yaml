gravity: 1
kind: crash
summary: "With the manual's line for Slurm and a home on NFS, workers keep deleting each other's runs, since a directory's lock holds only on its own node, and the sweep ends with 4."
