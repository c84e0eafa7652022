gravity: 3
kind: false failure
summary: "The checker diff -r db0/data db1/data now fails replicas that agree, for their unchanged data/myid (by the newly documented rule; the changelog doesn't say so)."
