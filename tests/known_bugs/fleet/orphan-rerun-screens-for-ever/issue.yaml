gravity: 3
kind: hang
summary: "If rot takes the result of an expired seed that had a rerun, sweep --screen --verify runs that seed for ever."
