gravity: 3
kind: false pass
summary: "A checker sees no folder whose name it computes, and no file in a bind of the scenario's folder that its host never looked up."
