gravity: 2
kind: wrong answer
summary: "IPv6 datagrams larger than a packet pass a firewall, hold or link on their port; over IPv4 a long hold loses them."
