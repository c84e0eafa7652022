gravity: 3
kind: false failure
summary: "A host that runs ahead on a wrong bet can use up the machine's memory or process ids in a turn that the true run lacks. The run then has no result."
