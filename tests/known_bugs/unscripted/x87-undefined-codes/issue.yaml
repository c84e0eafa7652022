gravity: 3
kind: second digest
summary: "The condition codes that an x87 instruction leaves undefined are the real processor's, even when a program is counted."
