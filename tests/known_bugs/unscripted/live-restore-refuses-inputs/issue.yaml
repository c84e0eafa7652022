gravity: 3
kind: wrong answer
summary: "A backup that is restored over running keepers with `rsync --delete` removes their drafts/ folder. New sweeps then exit with 4, while `fleet status` says whole."
