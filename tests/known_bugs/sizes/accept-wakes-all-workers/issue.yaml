gravity: 2
kind: waste
summary: "Each connection wakes every process or thread that waits in accept, so a prefork server with 200 workers costs 70 times the CPU of one with 2."
