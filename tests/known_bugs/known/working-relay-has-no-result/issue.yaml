gravity: 3
kind: false failure
summary: "A relay that computes between its polls, never sleeps and changes its memory in each round, or has hundreds of MiB of it, stops a run that is shorter than cpu_budget with UnfinishedComputation, unless its host has execution: counted."
no_fix: "A job that polls between its parts does the same until it fails. To wait for less than `cpu_budget` passed such jobs before their failures."
