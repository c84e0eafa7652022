# A write past the end of a file with `F_SEAL_GROW` was refused whole

**How it showed.** In `file_medley`, a `write` of 4,413 bytes gave 579 on Linux 6.18, and `EPERM` in Tidelock.

**Cause.** Linux checks the seal for each piece that it copies. On 6.1, and on that 6.18, a piece is a page, so the pages before the end are written. We had followed Linux 7.3, which refused all of it, probably because its pieces are large folios.

**Fix.** The write stops before the page in which it would pass the end, and fails only if that is its first.

**Test.** `files_sealed_growth`, whose `.linux` file is from Debian's 6.1.0-61. `file_medley` keeps its seeds and its calls. On a kernel that refuses such a write whole, Tidelock's output is compared with the checksum of 6.18's.

**Cost.** One test of a flag for each write; not measured.

**Found by:** CI on another kernel.
