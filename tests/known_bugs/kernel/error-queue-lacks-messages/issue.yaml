gravity: 3
kind: wrong answer
summary: "MSG_ERRQUEUE silently leaves out the SO_TIMESTAMP, IP_PKTINFO and IP_TTL messages that were asked for."
