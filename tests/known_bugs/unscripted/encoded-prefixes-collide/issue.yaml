gravity: 3
kind: wrong answer
summary: "The bucket prefixes \"a b\" and \"a%20b\" are one store."
