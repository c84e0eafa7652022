gravity: 3
kind: wrong answer
summary: "A guest's memory.current, memory.peak, pids.peak and cpu.stat are always 0, and aren't among the listed counters."
