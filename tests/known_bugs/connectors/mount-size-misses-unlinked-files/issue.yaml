gravity: 2
kind: false pass
summary: "Open files that are unlinked don't count toward a mount's size, and each subPath of an emptyDir gets the whole sizeLimit."
