gravity: 3
kind: false pass
summary: "An imported pod's readOnly mount takes writes anywhere if the container also mounts a subPath of that volume for writing."
