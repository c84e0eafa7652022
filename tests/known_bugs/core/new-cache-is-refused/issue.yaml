gravity: 3
kind: false failure
summary: "Under a strict umask, a scenario that lists its folder is refused if that folder is open to others and Tidelock has made the parent of its cache there. The error names the folder, and `chmod go+rX` mends it."
tried: "A label would have the same folder refused for good once other programs use it, and to open it would overrule the user's umask."
