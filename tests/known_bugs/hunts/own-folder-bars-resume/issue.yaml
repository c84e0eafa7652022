gravity: 3
kind: wrong answer
summary: "With include: [.] and --store out/store, the folder that the sweep itself made has the same command refused with 2."
