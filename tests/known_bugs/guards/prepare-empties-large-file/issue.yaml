gravity: 2
kind: wrong answer
summary: "A sparse file of over 4 GiB that prepare makes reaches the hosts cut to its first page, with no warning."
