gravity: 2
kind: hang
summary: "On a host that may crash, each sync of a mapped file compares all of it: 4,000 LMDB (WRITEMAP) commits take 31 s instead of 0.3 s, and 8,000 msyncs are not done in 90 s."
