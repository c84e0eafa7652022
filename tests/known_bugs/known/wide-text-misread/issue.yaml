gravity: 3
kind: false pass
summary: "A forbidden word in UTF-16 passes behind a narrow prefix."
