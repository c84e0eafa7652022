gravity: 2
kind: false pass
summary: "An imported service with network_mode: bridge reaches others by name, and an alias resolves outside its network, with no word from import, where Docker finds neither name."
