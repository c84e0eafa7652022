gravity: 2
kind: false pass
summary: "A daemon that is no server, and exits with 1 within a second of a grep or pgrep of its own that found nothing, passes if it writes nothing in between. The summary counts a built-in entry."
