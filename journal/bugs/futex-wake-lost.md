# A futex in an installed file lost its wake-up

**How it showed.** A waiter on a read-only shared mapping was never woken by a process that wrote the file.

**Cause.** The key was the file's extent, which an installed file doesn't have yet.

**Fix.** A file's futex is keyed by its inode, as on Linux.

**Test.** `a_futex_in_an_installed_file_is_the_same_once_it_is_copied_up` in `files.rs`, which compares with Linux.

**Cost.** Nothing.

**Found by** the review that began this round of fixes.
