gravity: 3
kind: wrong answer
summary: "On tmpfs, a load through an executable mapping gives a hole no page, so times and blocks differ from Linux's."
