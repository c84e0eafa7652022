gravity: 2
kind: false failure
summary: "No pytest test can use a scenario with a link fault on an edge, since the plugin adds a hosts key that an edge forbids."
