# A program was blamed for giving up on a read-only disk in SQLite's words

**Found by** the measuring engineer, in the corpus: 11 of 287 seeds of SQLite's control failed with `attempt to write a readonly database`.

**Cause.** SQLite opens a file for reading if it gets `EROFS`, and then refuses writes with that text. The names of disk errors had its words for `EIO` and `ENOSPC`, but not these, and chaos had only just begun to draw `read_only_disk`.

**Fix.** They are a name of `EROFS` now. Like any other, they excuse only an exit that a real error of the disk has provoked.

**Test.** `to_give_up_on_a_read_only_disk_passes_only_if_the_error_is_named`, in `tests/tests/rarer_faults.rs`.
