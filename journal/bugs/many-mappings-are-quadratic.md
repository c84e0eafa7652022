# Calls on a mapped file take time in proportion to all mappings

This is still open.

**How it showed.** 10,000 mapped files took 1 s of real time, 20,000 took 4 s, and 40,000 took 9 to 14 s. `mmap` among many small gaps grows alike: 0.7 s for 10,000, and 2.8 s for 20,000. No result changes.

**Cause.** `views_of`, `clean_everywhere` and `release_unmapped` each walk all mappings, or all mapped files.

**Fix.** None yet. Each file could keep the list of its views. That would change only speed.

**Test.** `tests/known_bugs/kernel/many-mappings-are-quadratic`.

**Found by:** an independent test of the kernel.
