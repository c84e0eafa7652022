# Calls on a mapped file took time in proportion to all mappings

**How it showed.** 10,000 mapped files took 1 s of real time, 20,000 took 4 s, and 40,000 took 9 to 60 s. `mmap` among many small gaps grew alike.

**Cause.** To grow or sync a file walked all mappings, each `mmap` and `munmap` walked all the files that mappings keep open, and a new mapping walked all the gaps above it.

**Fix.** An address space lists where each written file is mapped. A description reports the end of its last mapping. And the search for room remembers how large the gaps are that it has skipped, and begins below them if it needs more.
No address changes. The first write to an installed file, and advice to drop unwritten or lost pages, still walk all mappings.

**Test.** `crowds.rs`. The kernel's fuzzer checks the list and the remembered gaps after every step.

**Cost.** A look-up for each change to a mapping, in a process that has mapped a written file or shared memory.

**Found by:** an independent test of the kernel.
