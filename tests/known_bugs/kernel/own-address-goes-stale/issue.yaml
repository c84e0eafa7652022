gravity: 3
kind: false failure
summary: "After new_address, {address} in a process's arguments is still the old address, so a correct server that binds to it fails."
