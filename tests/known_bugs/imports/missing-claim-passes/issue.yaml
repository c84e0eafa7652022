gravity: 2
kind: false pass
summary: "A pod whose claimName names no claim is imported without a word, and passes. In Kubernetes it would stay pending."
