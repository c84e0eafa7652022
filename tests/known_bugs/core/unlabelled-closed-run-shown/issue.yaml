gravity: 3
kind: second digest
summary: "A copied or older run folder beside the scenario that the user may not enter is shown to guests, which gives that user another digest than its owner gets."
