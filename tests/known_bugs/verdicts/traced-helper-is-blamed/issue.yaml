gravity: 3
kind: false failure
summary: "Under `set -x`, `[ -f seed ] && load &` before `exec server` fails the run if there is no seed."
