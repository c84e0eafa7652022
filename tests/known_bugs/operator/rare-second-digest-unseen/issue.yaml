gravity: 3
kind: second digest
summary: "By default only 1% of seeds are run twice, so a rarer second digest goes unseen."
no_fix: "One run can't show a second digest, so only running every seed twice finds them all. `results` says which seeds are confirmed, and `--rerun-percent 100` confirms each."
