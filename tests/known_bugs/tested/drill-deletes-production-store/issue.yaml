gravity: 2
kind: lost data
summary: "A store that is deleted on a test restore of a backup is deleted for good in the real fleet by that account's next command, even a reader's fleet status."
