# Stores through a mapping moved no times

**How it showed.** `cp -u` kept a stale backup.

**Cause.** Nothing looked for stores.

**Fix.** While a file can be stored into, a digest of its pages is kept, and corrected for what calls write. If it differs at a `stat`, a sync, the last
`close` or a power cut, the times move. To protect the pages and catch the first store would be exact, but would slow every call of a process with such a mapping.

**Test.** The guest `memory_stores.c`.

**Cost.** The file is read when it is first mapped writable and at those calls, and a write to it reads its pages twice.
The time is that of the look, which is never too early, but [can be late](store-dated-late.md).
