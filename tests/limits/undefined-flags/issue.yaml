gravity: 3
kind: second digest
summary: "Native code sees the flags that the processor's vendor leaves undefined."
tried: "The processor can't trap the use of a flag, and traps at all instructions that leave one undefined cost 100 times. `execution: counted` defines them."
