gravity: 3
kind: wrong answer
summary: "A plan with DNS names that end in a dot is accepted, and its fleet never starts: \"its certificate is not of this fleet\"."
