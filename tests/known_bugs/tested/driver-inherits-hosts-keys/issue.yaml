gravity: 2
kind: false failure
summary: "No pytest test can use a scenario whose host_option_defaults give each host a prepared file of its own, since the driver inherits them and prepare made none for it."
