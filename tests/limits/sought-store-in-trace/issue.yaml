gravity: 3
kind: hole
summary: "A guest that looks for the shim's state can change the trace unseen, or escape: there is no sandbox."
tried: "The shim shares its guest's address space, so a guest can do whatever the shim does to reach its state."
