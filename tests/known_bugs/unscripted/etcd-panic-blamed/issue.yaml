gravity: 3
kind: false failure
summary: "Under faults of the disk, etcd can fail a run by the panic with which it gives up on opening its database."
