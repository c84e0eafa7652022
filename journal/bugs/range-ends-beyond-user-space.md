# A transfer whose range only ended beyond user space went ahead

**How it showed.** A `write` of `1 << 62` bytes to `/dev/null` succeeded. Linux gives `EFAULT`.

**Cause.** [Only the start of a range was checked](write-from-beyond-user-space.md).

**Fix.** Both ends are checked. Linux puts the stack up to 16 GiB below the end of user space, and we put it at the top, so a range may end that much later. A Linux with five levels of page tables allows far more.

**Test.** The guest `files_beyond_user_space`.

**Cost.** None.

**Found by:** not recorded.
