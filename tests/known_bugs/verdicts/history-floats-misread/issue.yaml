gravity: 3
kind: false failure
summary: "Two spellings of one double are read as different values, so a correct store fails linearizable."
