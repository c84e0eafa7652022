gravity: 3
kind: second digest
summary: "If the scenario's folder is the home directory, the first sweep makes .local there, which changes the digest of a guest that lists it."
