gravity: 3
kind: wrong answer
summary: "A UDP send over loopback gives no new EPOLLOUT edge, as it does on Linux, so a sender of one datagram for each edge stalls."
