gravity: 3
kind: second digest
summary: "Native code sees the flags that the processor's vendor leaves undefined."
