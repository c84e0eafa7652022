gravity: 3
kind: wrong answer
summary: "`atime` never moves, a skew misses `rdtsc`, and binding a port again ends its TIME_WAIT."
