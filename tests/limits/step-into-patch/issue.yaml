gravity: 3
kind: wrong answer
summary: "A debugger's replay leaves the stored run at a single step into a patch."
