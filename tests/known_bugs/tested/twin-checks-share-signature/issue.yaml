gravity: 1
kind: false pass
summary: "Two unnamed checks of one kind on different hosts have one signature, so with one known the other's failure passes, and JUnit has one case for both."
