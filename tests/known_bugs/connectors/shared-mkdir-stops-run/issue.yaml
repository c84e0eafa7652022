gravity: 2
kind: false failure
summary: "Two imported services that both run mkdir -p for one folder of a shared volume stop the run with SharedVolume."
