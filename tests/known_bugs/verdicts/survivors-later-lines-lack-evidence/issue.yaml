gravity: 1
kind: false pass
summary: "If a process goes on after a Python exception or a Rust panic, the lines of the message after its last indented one are no evidence. With one such failure known or allowed, another with the same stack that differs only there passes."
