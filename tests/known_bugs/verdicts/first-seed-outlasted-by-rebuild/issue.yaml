gravity: 2
kind: false failure
summary: "If a build removes a file during a sweep's first seed, and it is still away when that ends, all seeds are stored as failed, and the store later refuses the same command."
