# Open: code that has been writable misses a later write to its file

**How it shows.** A program maps the code of an ELF file privately, makes it writable, and then the file is written. On Linux the pages that it hasn't stored into show the new bytes. Here they keep the old
([script](../../tests/known_bugs/linux/once-writable-code-stale/run.sh)). POSIX allows either.

**Cause.** Such code is mapped from a patched copy. When the file is written, [mappings go over to the file itself](private-map-stale.md), but that would lose the program's own stores, and we can't tell which pages have had one.

**Why it is left.** The bytes don't say, since a store may have left them as they were, so any choice by them would give other programs wrong code. To see the stores takes the watch on private pages that [was built and undone](lent-page-after-fork.md).
