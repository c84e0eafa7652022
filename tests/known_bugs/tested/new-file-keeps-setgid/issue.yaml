gravity: 3
kind: wrong answer
summary: "A user outside a set-group-id directory's group can create a set-group-id program of that group there, where Linux since 4.18 clears the bit (CVE-2018-13405)."
