gravity: 3
kind: false failure
summary: "One exception that ends several Python threads at once has several signatures, each with frames of other threads, so under --known a known bug can come up as new."
