gravity: 3
kind: hole
summary: "A guest that looks for the shim's state can change the trace unseen, or escape: there is no sandbox."
