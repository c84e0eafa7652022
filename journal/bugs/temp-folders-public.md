# Temporary copies of a run could be read by every user

**How it showed.** `verify STORE`, `explain`, `debug`, `shrink`, `replay` and checkers made folders of mode 777 less the umask.

**Cause.** That is the default of `tempfile`.

**Fix.** All come from `private::temporary_folder`, with mode 700.

**Test.** `confinement.rs`: `temporary_copies_of_a_run_are_private`.

**Cost.** Nothing.

**Found by** the review that began this round of fixes.
