gravity: 2
kind: false failure
summary: "Two imported services that both run chown for a shared volume, or append to one log in it through stdio or Python, stop the run with SharedVolume."
