gravity: 3
kind: wrong answer
summary: "A service that rewrites its own config's or secret's file through a bound folder still reads the old text at the config's place, and nothing stops."
