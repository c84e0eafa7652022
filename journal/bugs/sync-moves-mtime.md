# A sync moved the time of a mapped file that nobody had changed

**How it showed.** With over 1 MiB of data in a file that was mapped writable, each `msync` or `fsync` moved `mtime`, and after a real store the next `stat` moved it again.

**Cause.** To save time, a sync didn't read so large a file, and took it to be changed.

**Fix.** It reads it, as `stat` does.

**Test.** The guest `memory_stores`.

**Cost.** Each such sync reads all the file's data: 17 ms for 64 MiB. Files that are mapped only for reading cost nothing.
