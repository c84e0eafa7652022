gravity: 2
kind: false failure
summary: "`ls -l; echo new >one` stops the run if `one` has two links."
