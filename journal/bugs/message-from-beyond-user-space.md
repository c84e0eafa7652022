# Sockets, `vmsplice`, AIO and `getrandom` took a range beyond user space

**How it showed.** `recv` into the address `1 << 62` waited for data, `vmsplice` moved the ranges before such a one, and `io_submit` accepted it. Linux gives `EFAULT` at once.

**Cause.** [The check](write-from-beyond-user-space.md) was only in `read`, `write` and their variants. It also let through a range that starts exactly where user space ends.

**Fix.** These calls have it too, and such a range is refused unless it is empty. `send` and `recv` check before they look at the descriptor, and AIO refuses a negative length with `EINVAL`.

**Test.** The guest `files_beyond_user_space`. The very end of user space differs between machines, so that was compared by hand.

**Cost.** A comparison for each range.

**Found by** an independent attack, in [the checks of the promises](../promise-checks.md).
