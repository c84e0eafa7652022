gravity: 2
kind: false failure
summary: "Chaos kills or cuts the power of a late host during its runs: once step, before it was ever ready, so a correct initdb is blamed in half of the seeds."
