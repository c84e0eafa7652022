gravity: 1
kind: hang
summary: "compare --fleet orders with a lease of zero, so with no fault each run is handed to every idle worker of the fleet, and with --end-with-submitter the command never finishes."
