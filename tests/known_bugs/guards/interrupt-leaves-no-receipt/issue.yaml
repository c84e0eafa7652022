gravity: 3
kind: wrong answer
summary: "A sweep ended by Ctrl-C or SIGTERM notes nothing of its last 10 s, so a rollback that drops a failure it had printed goes unnoticed."
