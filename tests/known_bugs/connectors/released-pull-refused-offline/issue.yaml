gravity: 2
kind: wrong answer
summary: "An image that 0.1.0 pulled and pinned is refused under --pull never, and neither the changelog nor the error says that one online import mends it."
