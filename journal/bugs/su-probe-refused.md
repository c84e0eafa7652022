# A probe under `su -c` was refused

**How it showed.** It was told that no shell would run its substitution.

**Cause.** Only a word that ends in `sh` counted as a shell.

**Fix.** `su`, `sg`, `runuser`, `flock` and `script` count too.

**Test.** `misspelt_checks::a_program_that_starts_a_shell_may_be_given_a_substitution`.

**Cost.** None.

**Found by:** an independent test of earlier fixes.
