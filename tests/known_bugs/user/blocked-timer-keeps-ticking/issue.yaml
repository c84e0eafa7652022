gravity: 3
kind: waste
summary: "An interval timer whose signal is blocked or ignored costs CPU for every tick on an idle host: 6 s for each simulated day at 1 ms."
