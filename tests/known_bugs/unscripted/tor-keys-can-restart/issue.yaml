gravity: 3
kind: waste
summary: "On a busy machine, one of 900 Tor relays can seem to near the limit of work while it makes its keys, and the whole run then begins again. The digest is the same."
