gravity: 2
kind: false failure
summary: "An imported pod that returns with another address still gets its first one in status.podIP and /etc/hosts, so a correct server that advertises it is blamed."
