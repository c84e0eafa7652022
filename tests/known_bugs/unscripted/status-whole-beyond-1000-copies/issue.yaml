gravity: 3
kind: wrong answer
summary: "In a fleet that keeps well over 1,000 copies in a bucket, or where inotify can't watch a shelf, `fleet status` says whole until a vanished copy's turn comes. `fleet audit` finds it at once."
