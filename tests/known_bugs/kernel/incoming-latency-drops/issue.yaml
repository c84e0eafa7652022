gravity: 3
kind: wrong answer
summary: "A link fault that only adds 1 s to what a host receives from a peer drops 40% of a gigabit stream, as \"partition\"."
