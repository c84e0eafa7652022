# A running program could not be opened with access mode 3

**How it showed.** `open(path, O_ACCMODE)` gave `ETXTBSY`. Linux allows it, since such a descriptor can't write.

**Cause.** The permissions that the mode needs were taken for what it may do.

**Fix.** Only a mode that can write is refused, and `O_TRUNC`.

**Test.** `running` in `tests/guests/files_holders.c`.

**Cost.** Nothing.

**Found by:** not recorded.
