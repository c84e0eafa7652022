# Root could not open a zombie's `environ` or `auxv`

**How it showed.** It got `ESRCH`, as on later kernels. Linux 6.1 opens both, and they are empty.

**Cause.** We had compared only with later kernels.

**Fix.** They open, and are empty.

**Test.** `host_figures::root_finds_a_zombies_memory_empty`.

**Cost.** None.

**Found by:** not recorded.
