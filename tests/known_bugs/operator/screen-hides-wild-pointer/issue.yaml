gravity: 3
kind: false pass
summary: "Under --screen, a wild pointer into a packed neighbour may go unnoticed."
