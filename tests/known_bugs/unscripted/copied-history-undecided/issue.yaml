gravity: 2
kind: false failure
summary: "A correct run with a checker of its history is undecided if a client also copies that history to an unlisted file."
