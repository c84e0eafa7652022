gravity: 2
kind: false pass
summary: "A traceback passes in a log that is mapped, compressed, sent or mixed with binary data."
