gravity: 1
kind: false pass
summary: "A worker bills its next run for all its unbilled processor time (another user's waiting seed, its own idle polling), so a hunt thinks its core time is spent after a few runs and exits with 0, where it otherwise finds the bug."
