gravity: 2
kind: false pass
summary: "A daemon that is no server passes if it replaces itself, by exec, with a grep or pgrep that finds nothing, whatever it wrote before. The summary counts a built-in entry."
