gravity: 2
kind: hole
summary: "A file of mode 600 that guests read can become readable by all in a store or a bundle."
