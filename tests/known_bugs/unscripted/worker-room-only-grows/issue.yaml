gravity: 3
kind: false failure
summary: "A worker takes up memory that comes free, but doesn't give up what another program takes later."
