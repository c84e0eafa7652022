gravity: 3
kind: wrong answer
summary: "Two installed hard links show different inodes until one is changed, so `cp` of one onto the other empties the host's copy of the file, where Linux refuses."
