gravity: 3
kind: false failure
summary: "If a pass has overruled a sick checker's failure and the store's journal is then lost, the repair calls that seed `NONDETERMINISTIC`."
