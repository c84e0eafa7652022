gravity: 2
kind: false pass
summary: "A forked daemon that its parent releases by SIGUSR1 or SIGUSR2 may fail within the next second, and the run passes."
