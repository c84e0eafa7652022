gravity: 2
kind: false pass
summary: "A joined container with its own ports sees its neighbours' listeners in /proc/net/tcp, so a netstat health check passes with no server."
