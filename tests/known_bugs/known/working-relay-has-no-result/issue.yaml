gravity: 3
kind: false failure
summary: "A relay that computes between its polls, never sleeps and changes its memory in each round stops with UnfinishedComputation, unless its host has execution: counted."
