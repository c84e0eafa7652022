gravity: 3
kind: false pass
summary: "A checker such as `! sort | uniq -d | grep .` can pass a wrong program if the temporary folder has only one or two inodes left."
