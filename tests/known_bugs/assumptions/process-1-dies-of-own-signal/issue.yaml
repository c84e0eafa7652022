gravity: 2
kind: false pass
summary: "A container's process 1 that raises SIGTERM again dies at once, where Linux lets it go on after its cleanup, so that defect passes."
