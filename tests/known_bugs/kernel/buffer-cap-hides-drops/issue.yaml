gravity: 2
kind: false pass
summary: "rmem_max and wmem_max are an undocumented 4 MiB, not 6.1's 212,992, so a receiver keeps all 2,000 datagrams of a burst of which Linux 6.1 keeps 185."
