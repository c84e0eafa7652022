gravity: 3
kind: false failure
summary: "A pulled archive with a damaged layer fails every import, even with --pull always, until it is deleted."
