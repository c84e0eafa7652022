# A jump past the end of a file raised the wrong signal

**How it showed.** In a mapping that is not executable it raised `SIGSEGV`, where Linux raises `SIGBUS`. Random changes to the mappings of generated code found it.

**Cause.** We checked the right to execute first. Linux looks for the page first.

**Fix.** A fetch is examined like a read.

**Test.** The guest `signal_fault.c`.

**Cost.** None.

**Found by** a random test; whose is not recorded.
