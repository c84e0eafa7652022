gravity: 2
kind: false failure
summary: "A container's ConfigMap file is silently missing if another container of the pod mounts a volume at a folder above it."
