gravity: 3
kind: wrong answer
summary: "Beyond ten faults that never struck, run says \"and N more such assertions\"."
