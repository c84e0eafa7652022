# An error that a script sent to a file excused its silent exit

**How it showed.** `echo x 2> errors > data` met a full disk, and the script later exited for another reason. The run passed, though with `2> /dev/null` it was in doubt.

**Cause.** Whatever went to a file through descriptor 2 counted as said.

**Fix.** A process's own text in a file that is no longer its descriptor 2 when it ends is like any unlisted file's. So nginx and MariaDB, which keep their logs there, need no `logs`. The first version also took a closed descriptor for a changed one, and so lost the last words of coreutils, which close theirs at exit.

**What is left.** With the error on its real standard error the same script passes, as does the correct one that ends with `|| exit 1`. So does one whose child wrote to the file.

**Test.** `unlisted::an_error_that_a_script_discards_excuses_no_end`.

**Cost.** `echo x 2>> log > data || exit 1` needs that log listed.

**Found by** an independent review of the known issues.
