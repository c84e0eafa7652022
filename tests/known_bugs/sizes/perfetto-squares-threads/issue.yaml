gravity: 3
kind: waste
summary: "trace perfetto costs the square of a host's threads and processes: 31 core-seconds for 100,000."
