gravity: 2
kind: wrong answer
summary: "Removing one fault moves all strikes of another with the same kind and gap on other hosts."
