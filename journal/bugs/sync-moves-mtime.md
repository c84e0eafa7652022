# A sync moved the time of a mapped file that nobody had changed

**How it showed.** With over 1 MiB of data in a file that was mapped writable, each `msync` or `fsync` moved `mtime`, and after a real store the next `stat` moved it again.

**Cause.** To save time, a sync didn't read so large a file, and took it to be changed.

**Fix.** It read it, as `stat` did. Now [stores are seen as they happen](store-dated-late.md), and neither reads anything.

**Test.** The guest `memory_stores`.

**Found by:** not recorded.
