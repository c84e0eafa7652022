gravity: 3
kind: hang
summary: "Once a dead keeper's name no longer resolves, another of five never restarts if names come only from /etc/hosts (with NXDOMAIN it takes 30 s longer)."
