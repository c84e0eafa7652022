gravity: 3
kind: false failure
summary: "With a relative DOCKER_CONFIG or REGISTRY_AUTH_FILE, a pull fails as unauthorized."
