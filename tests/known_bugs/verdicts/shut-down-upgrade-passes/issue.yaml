gravity: 2
kind: false pass
summary: "A sweep of an upgrade to /bin/false still passes as struck if the shutdown_time comes while the old version stops, or came before."
