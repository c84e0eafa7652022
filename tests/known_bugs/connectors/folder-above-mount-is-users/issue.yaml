gravity: 2
kind: false pass
summary: "The missing folders above an imported mount, and a service's /etc/hosts, belong to its own user and not to root, so writes that Docker and Kubernetes refuse pass."
