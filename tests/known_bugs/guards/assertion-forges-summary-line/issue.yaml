gravity: 3
kind: hole
summary: "A guest's assertion that is named like a fault's claim puts any line into a sweep's summary."
