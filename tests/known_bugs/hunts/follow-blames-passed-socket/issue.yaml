gravity: 2
kind: wrong answer
summary: "trace follow says for sure that a Node.js cluster \"never read\" a message that it relayed, since it loses sockets passed with SCM_RIGHTS."
