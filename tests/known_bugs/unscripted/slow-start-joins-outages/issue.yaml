gravity: 3
kind: false failure
summary: "A server that starts slowly can be out of service for longer than `longest_outage`, since its rest between failures is short."
