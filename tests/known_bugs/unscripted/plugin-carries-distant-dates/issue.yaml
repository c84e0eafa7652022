gravity: 3
kind: false pass
summary: "A pytest parameter that is made from the clock brings the real date into its simulation if it lies over 400 days off, is monotonic, or has an unusual form. One that is random or from the clock also gives a seed other inputs in each call of pytest."
