gravity: 2
kind: false failure
summary: "Plain `nginx` is in doubt, and a server that has stored its own address is blamed after `new_address`."
