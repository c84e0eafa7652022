gravity: 2
kind: false failure
summary: "With a buffered stderr, a Python thread's harmless exception fails the run while another thread logs."
