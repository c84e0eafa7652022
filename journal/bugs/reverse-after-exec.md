# `reverse-continue` set its traps in the program before the `execve`

**How it showed.** In a program that a shell had started it missed breakpoints, or ended the session.

**Cause.** A search that reached back to the program's start planted its traps just before the `execve`.

**Fix.** A replay sets no trap until the process has first halted in its program.

**Test.** `going_back_sets_no_trap_in_the_program_that_came_before` in `tests/tests/debug.rs`.

**Cost.** Nothing.

**Found by** the review that began this round of fixes.
