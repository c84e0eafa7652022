gravity: 2
kind: waste
summary: "Chaos draws and stores all failures up to stop_time in advance: a run of 10 s with stop_time 100 d takes 2 GB and stores 139 MB, or has no result and blames a growing program."
