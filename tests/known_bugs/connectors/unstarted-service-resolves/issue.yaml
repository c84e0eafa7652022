gravity: 2
kind: false pass
summary: "A Compose service's name resolves before it starts, so a proxy that depends_on starts before its upstream passes, where Docker says host not found."
