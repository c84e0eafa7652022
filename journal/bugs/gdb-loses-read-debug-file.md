# gdb missed a debug file among the run's inputs

**How it showed.** A split program had no variables.

**Cause.** gdb's root had only the files that the process had mapped.

**Fix.** The root begins with all ELF inputs again. A mapped file still replaces whatever has its name, and an input is cleaned once for both.

**Test.** `debug_files::a_debug_file_that_the_guest_has_read_gives_the_symbols`, and for supplements `confinement::nor_does_one_that_is_taken_from_a_supplement`.

**Cost.** Those inputs are copied before gdb starts. Not measured.

**Found by:** an independent test of earlier fixes.
