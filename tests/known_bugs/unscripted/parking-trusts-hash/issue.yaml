gravity: 3
kind: wrong answer
summary: "Parking takes two pages for equal by 96 bits of a hash."
