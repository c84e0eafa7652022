gravity: 3
kind: false failure
summary: "A jar with `._App.class` leaves a sweep undecided, and so did one steady workload in 80."
