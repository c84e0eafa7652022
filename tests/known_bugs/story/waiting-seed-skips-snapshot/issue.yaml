gravity: 2
kind: waste
summary: "In a forked sweep on a fleet, a seed that once waited for a file, as those with crashes do, is made again from time zero though the snapshot is there."
