gravity: 3
kind: false pass
summary: "In a bind of the scenario's own folder, a checker sees no file that its host never looked up, unless it spells the path."
