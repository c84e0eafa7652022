gravity: 3
kind: second digest
summary: "A log beside a Python script changes the digest, and access control lists are ignored."
