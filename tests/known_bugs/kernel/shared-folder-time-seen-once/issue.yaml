gravity: 3
kind: wrong answer
summary: "A single look at a shared folder's time of modification misses another container's rename or removal in it that is less than one latency old, and no run stops for that."
