# Compose forms misread

**How it showed.** import keeps the carriage returns of a raw env_file, misreads a secret's quoted mode, ignores an override's name, and refuses an empty hostname or a variable of 23 digits.

**Fix.** None has been tried yet, so it is open.

**Test.** `tests/known_bugs/imports/compose-forms-misread/run.sh` is expected to fail, and its first comment has the likely cause.

**Found by** an independent test of import and the pytest plugin.
