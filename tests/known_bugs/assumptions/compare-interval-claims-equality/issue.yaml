gravity: 2
kind: wrong answer
summary: "For a regression that strikes one seed in 40, compare's 95% interval is +0.0% to +0.0% in 8 of 20 comparisons, though the mean is 480% higher."
