# A write to `/dev/null` from beyond user space succeeded

**How it showed.** `write` to `/dev/null` from the address `1 << 62` returned its count. Linux gives `EFAULT`.

**Cause.** An address was checked only when bytes were copied. Linux checks it before it asks the file, so also for a file that copies nothing, and for a count of 0.

**Fix.** `read`, `write` and their variants refuse a range that starts beyond user space, for every file. [One that only ends there](range-ends-beyond-user-space.md) came later.

**Test.** The guest `files_beyond_user_space`.

**Cost.** A comparison for each range.

**Found by:** not recorded.
