gravity: 3
kind: false failure
summary: "Machines that die as often as a run ends can get a healthy seed set aside."
