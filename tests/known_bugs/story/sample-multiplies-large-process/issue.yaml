gravity: 2
kind: wrong answer
summary: "One large process in the sample of 32 counts 8 times among 250, so workers refuse a sweep whose first run the submitter made in the same memory, and it exits with 4 for good."
