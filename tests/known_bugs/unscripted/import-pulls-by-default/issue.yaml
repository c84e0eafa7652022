gravity: 2
kind: hole
summary: "import pulls by default, so a stranger's manifest can make it contact any registry, with the user's credentials."
