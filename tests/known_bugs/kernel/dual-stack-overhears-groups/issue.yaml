gravity: 3
kind: false pass
summary: "An AF_INET6 socket hears IPv4 groups that only other sockets have joined, which it doesn't on Linux."
