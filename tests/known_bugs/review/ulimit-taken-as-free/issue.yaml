gravity: 2
kind: false failure
summary: "The whole of ulimit -u is taken as free, so beside the user's other processes a run fails with EAGAIN instead of packing."
