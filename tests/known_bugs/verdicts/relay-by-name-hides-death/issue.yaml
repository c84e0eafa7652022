gravity: 2
kind: false pass
summary: "A server may die unnoticed if its script drops its status and its printed sign of ready is relayed by `cat FIFO &` or `tail -F log &`."
