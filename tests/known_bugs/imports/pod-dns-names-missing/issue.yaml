gravity: 3
kind: false failure
summary: "A pod's name under pod.cluster.local doesn't resolve, and import doesn't say so."
