gravity: 1
kind: false pass
summary: "If a process survives two exceptions or panics that differ only in their messages' last, unindented lines, knowing one excuses both."
