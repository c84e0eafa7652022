gravity: 3
kind: second digest
summary: "A program that single-steps itself gets another digest under coverage, which then fails."
