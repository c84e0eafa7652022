gravity: 3
kind: wrong answer
summary: "Two hard links among the machine's own files are separate files if they lie in different folders of the second level, such as `/opt/app` and `/opt/data`. A guest that changes one reads the old bytes from the other."
tried: "To seek them further walks the whole disk, and makes every backup's link an input. Joining names as guests reach them needs a question at every lookup, and has not been tried."
