gravity: 3
kind: second digest
summary: "A second digest is suspected under the default execution on a Linux that was booted with nohz_full. The likely cause is fixed, but that has not been tried."
