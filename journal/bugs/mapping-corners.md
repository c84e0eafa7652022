# Two corners of mappings were not Linux's

**How it showed.** What a mapping had stored beyond the end of a file on tmpfs was gone when the file grew. And a futex call that may be shared didn't copy a private page of a file, which so went on showing writes to the file. Nor did it date a shared one.

**Cause.** The first is what ext4 does, and we did it everywhere. For the second, Linux looks the page up for writing.

**Fix.** Both are as on Linux.

**Test.** The guest `memory_tmpfs_touches`.

**Cost.** None.

**Found by:** not recorded.
