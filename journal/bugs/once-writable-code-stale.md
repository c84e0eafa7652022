# Code that had been writable missed a later write to its file

**How it showed.** A program mapped the code of an ELF file privately, made it writable, and then the file was written. On Linux the pages that it hasn't stored into show the new bytes. Here they kept the old.

**Cause.** Such code was mapped from a patched copy. When the file is written, [mappings go over to the file itself](private-map-stale.md), but that would have lost the program's own stores.

**Fix.** A mapping goes over to the file as it first becomes writable, when it has no stores yet. From then on the real kernel keeps the program's pages apart from the file's.
An installed file that hasn't been written can [still keep its bytes](installed-private-map-stale.md).

**Test.** The guest `memory_writable_code`.

**Cost.** Such code of a file that was written in the run is translated as code that can change beneath it, which is slower.

**Found by:** not recorded.
