gravity: 3
kind: waste
summary: "In a fleet's sweep with --fork-at or --pack, each worker has the first seed that it sees of each kind of failure run again from time zero, though another worker has checked that kind."
