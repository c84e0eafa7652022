gravity: 2
kind: false pass
summary: "A check of transactions reports only a history's plainest anomaly, so under --known a write skew that is in every run hides a longer cycle of another kind."
