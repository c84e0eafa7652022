gravity: 2
kind: false failure
summary: "Plain chaos cuts a 10-byte TCP write just after select and SIOCOUTQ have shown a nearly empty buffer, so a program that checks for room fails in 18 of 20 seeds; Slurm meets it too."
