gravity: 1
kind: waste
summary: "If guests make temporary files in a folder that exists, such as a bind, each seed looks up all earlier seeds' names again, so a sweep costs the square of its seeds: 200 seeds take 30 times the CPU of 25."
