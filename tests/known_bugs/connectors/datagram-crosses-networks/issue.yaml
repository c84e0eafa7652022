gravity: 2
kind: false pass
summary: "A one-way datagram (syslog, statsd) between services with no network in common is delivered and the run passes, though such talk should stop it."
