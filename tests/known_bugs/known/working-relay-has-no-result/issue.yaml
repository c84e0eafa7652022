gravity: 3
kind: false failure
summary: "A relay that computes between its polls, never sleeps and changes its memory in each round, or has hundreds of MiB of it, stops the run with UnfinishedComputation or EndlessComputation, unless its host has execution: counted."
tried: "A job that polls between its parts does the same until it fails. Each of three rules that ended such a run passed some such job before its failure."
