# Rare requests that get another answer than on Linux: open

**How it showed.** Guests that were written to attack the fixes in [admitted-corners](admitted-corners.md) differ from Linux 7.3 in seventeen
small ways, with no named error. None changes or loses a byte of a transfer. `tests/known_bugs/linux/process-corners` has a case for each.

Five more were seen, and have no case: the errno for a program that ends within its linker's name; `io_submit` on `/proc`; the title of a
process that has unmapped it; `AT_SECURE` when root has dropped its effective id; and registering a ring's buffer in a mapped file.

**Cause.** Each was left out. The main stack is mapped whole at `execve`, and a program is checked before the old one is gone. So one that is
cut short also dies there, even if it would never have touched what is missing. A mapping holds a read-only description only if something
was locked, leased or watched when its last descriptor was closed, or else every library of every process would stay open.

**Tried.** The differences of that attack that lost a signal or showed another process's entries were fixed. These were not attempted.
