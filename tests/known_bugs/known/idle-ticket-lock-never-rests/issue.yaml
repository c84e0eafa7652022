gravity: 3
kind: hang
summary: "Idle threads that spin for a ticket lock never come to rest, since their tickets keep rising, so a long run gets no result in useful time."
tried: "A job that fails at some later ticket runs the same instructions until then, so whoever leaves out the idle rounds passes that job."
