# `debug` looked in the wrong folder if TMPDIR had a newline in it, or wasn't UTF-8

**How it showed.** gdb found no symbols. With a newline it took the rest of the path for a command, and the first part, which may be anybody's folder, for the run's files.

**Cause.** The path was written into gdb's script, as text.

**Fix.** It is an argument of gdb's, byte for byte.

**Test.** `gdb_finds_the_runs_files_whatever_the_temporary_folder_is_called` in `confinement.rs`.

**Cost.** Nothing.

**Found by** an independent attack, in [the checks of the promises](../promise-checks.md).
