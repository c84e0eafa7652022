# A `syscall` that a program had overwritten was still made

**How it showed.** It printed its process id in place of 39, and `--no-fast-path` gave another digest.

**Cause.** A trampoline never looks at its site again.

**Fix.** Before patched code becomes writable, all of that file's code goes over to the copy with traps and no detours.

**Test.** `a_program_may_overwrite_its_own_call` in `processor.rs`.

**Cost.** That file's calls then take a signal each, and its fences are no longer counted.

**Found by** the review that began this round of fixes.
