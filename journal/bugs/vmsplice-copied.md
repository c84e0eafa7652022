# `vmsplice` copied, and so hid a buffer that was used again too soon

**How it showed.** On Linux the reader of the pipe gets what the writer has stored into its buffer since the call. Here it got the old bytes, so a program with that bug passed.
Each range also takes a place of its own in the pipe, and a bad range ends the call without failing it.

**Cause.** `vmsplice` was an ordinary `write`.

**Fix.** The pipe's copies are renewed whenever a thread enters the kernel (`memory/lending.rs`). That ends when a shared page is erased, when a private one is unmapped
or discarded, or when its process forks.

**Test.** `lent_memory` and `lent_shared_memory` in `tests/guests/file_splice.c`, which also agrees with Linux 6.1. So do 2,000 random series of 40 such calls with Linux 7.3.

**Cost.** While bytes are lent, each call copies them: at most what its pipes hold.

**Found by:** not recorded.
