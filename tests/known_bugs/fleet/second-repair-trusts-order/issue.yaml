gravity: 2
kind: lost data
summary: "If a list of files that one repair restored rots again after expiry, sweep --verify and verify exit with 0 without it, and fetch brands the seed NONDETERMINISTIC."
