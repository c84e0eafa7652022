gravity: 3
kind: wrong answer
summary: "A sweep can mix two builds if a file with several hard links, which no seed has read yet, is overwritten in place and given an old date, as by `cp -p`."
