gravity: 3
kind: false failure
summary: "If churn's stop outlasts a host's whole absence, and the host gets a new identity, its own NAT is replaced during the grace."
