gravity: 2
kind: false failure
summary: "A private file beside the scenario can have runs refused."
