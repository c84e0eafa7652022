gravity: 3
kind: wrong answer
summary: "Root can't open a zombie's environ or auxv, as it can on Linux 6.1."
