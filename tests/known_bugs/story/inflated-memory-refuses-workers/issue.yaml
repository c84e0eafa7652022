gravity: 1
kind: wrong answer
summary: "A submitter with much memory for each job overstates a run by 12.5 MiB a process (8.1 GiB for a Tor network of 2.3), so workers on which it fits refuse the sweep, which exits with 4."
