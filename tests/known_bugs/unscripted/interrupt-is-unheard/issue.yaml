gravity: 3
kind: hang
summary: "Ctrl-C is unheard while a stopped guest is parked, and under gdb until time moves."
