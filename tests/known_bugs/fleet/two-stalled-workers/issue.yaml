gravity: 3
kind: hang
summary: "If both the holder of a job and its racer have hung disks, an idle healthy worker never gets the job."
