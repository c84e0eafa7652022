gravity: 3
kind: false pass
summary: "Under --screen with 100 processes or more, a wild pointer into a packed neighbour may go unnoticed in a seed that is not sampled."
tried: "The unpacked second run is just what `--screen` leaves out there, and a part of its gain. Such a seed is shown as screened, and never as finished."
