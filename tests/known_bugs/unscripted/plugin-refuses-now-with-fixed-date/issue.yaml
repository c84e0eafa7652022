gravity: 2
kind: false failure
summary: "A simulated pytest test fails at its setup if one parameter holds a reading of the clock beside a random value, or beside a fixed date that is near today or the year 2000."
