gravity: 2
kind: false pass
summary: "A traceback passes in a log that is mapped, compressed, sent or mixed with binary data."
tried: "A report can be encrypted, and a database's row can hold the same bytes as a mapped log."
