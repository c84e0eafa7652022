gravity: 2
kind: wrong answer
summary: "With any SO_RCVLOWAT above 48 KiB a TCP socket polls as readable at three quarters of the mark, so a server that waits for a whole frame reads part of one."
