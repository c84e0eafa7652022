gravity: 2
kind: false pass
summary: "The uid, gid and mode of a secret from a file are obeyed in silence, where Compose 5.5.1 ignores them, so a server that would refuse its key passes."
