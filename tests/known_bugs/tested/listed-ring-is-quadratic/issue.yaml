gravity: 2
kind: waste
summary: "A listed `do: ring` gives each of N hosts about N/4 firewalls, so its records grow with the square of the group."
tried: "Shuffling the ring in stretches, as chaos does, changed the order that an old run's written scenario gives."
