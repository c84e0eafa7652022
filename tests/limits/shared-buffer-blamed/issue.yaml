gravity: 2
kind: false failure
summary: "With a buffered stderr, a Python thread's harmless exception leaves the run undecided, or seldom fails it, while another thread logs."
