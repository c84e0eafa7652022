# A transfer that met a bad page gave up the bytes before it

**How it showed.** With a buffer that ran into a bad page, a read of a terminal or a `signalfd` gave `EFAULT`, and lost all that it had taken. Linux returns what it has moved. `getrandom`, `getdents`, `epoll_wait`
and `/proc` failed too, and a write to `/dev/urandom` took the bad page.

**Cause.** They copied all at once.

**Fix.** They stop at the bad page. TCP did so already, in pieces of its own size.

**Test.** `tests/guests/file_bad_page.c`.

**Cost.** Nothing.

**Found by:** not recorded.
