gravity: 3
kind: false failure
summary: "One exception that ends dozens of Python threads in bursts can have a few signatures, since some of its tracebacks are recorded in parts, so under --known a known bug can come up as new."
