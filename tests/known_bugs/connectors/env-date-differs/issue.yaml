gravity: 3
kind: wrong answer
summary: "An unquoted date under environment stays as written, where Compose 5.5.1 gives the container Go's spelling of a time."
