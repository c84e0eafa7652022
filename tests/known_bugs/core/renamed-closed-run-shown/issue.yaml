gravity: 3
kind: second digest
summary: "A plain copy of a run that the user may not enter is shown to guests unless it is called `*.run` or `*.store`. That user is warned, and gets another digest than while it was open. Its owner's run is refused."
tried: "From outside, a closed copy of a run looks like closed data of the same name, which guests must see."
