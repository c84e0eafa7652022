# A terminal's echo was made too early, and lost its column

**How it showed.** 369 of 900 random series of keys, writes and changes of mode differed from Linux. An echo went out although a `^S` followed in the same write. One that was held back kept the old modes.
A tab was rubbed out by the wrong number of columns after the program's own output, `^W` could split a UTF-8 character, and Latin-1's letters had no case.

**Cause.** Each key was turned into the screen's bytes at once. Linux queues echoes, and turns them into bytes when the write ends and the output flows.

**Fix.** So do we (`terminal/screen.rs`).

**Test.** `queued_echo` in `tests/guests/file_terminal.c`. 500 of those series now agree with Linux 7.3.

**Cost.** Nothing.

**Found by** a random test; whose is not recorded.
