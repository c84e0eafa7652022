gravity: 2
kind: wrong answer
summary: "import keeps the carriage returns of a raw env_file, misreads a secret's quoted mode, ignores an override's name, and refuses an empty hostname or a variable of 23 digits."
