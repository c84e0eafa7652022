gravity: 2
kind: waste
summary: "After a small sweep of long runs, 16 long jobs fill the window, and a quick sweep of the highest priority gets no job for up to twice those runs' time while most workers are idle."
