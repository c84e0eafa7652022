gravity: 3
kind: false pass
summary: "A start script's tail of the old log satisfies a must_print that asks for a line after the restart."
