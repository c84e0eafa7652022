gravity: 2
kind: wrong answer
summary: "A keeper that was down during the upgrade (and skipped with --without) returns with its own untouched journal, yet it is called missing until somebody uses --give-up: status is NOT whole and verify exits with 1."
