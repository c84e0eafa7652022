gravity: 2
kind: false pass
summary: "Executable test commands named final_, parallel_, serial_ or singleton_ never run, and the hunt passes with no word if they are bound in."
