# A wiped disk stayed full

**How it showed.** A replica that fetched its 6 MB again after a `wipe` got `ENOSPC` on an empty disk of 10 MB.

**Cause.** The wipe kept the account, and counted on the old files to leave it when they were dropped. But directories and their entries hold each other, so none was.

**Fix.** The wipe takes the tree apart, which frees its memory, and starts a new account. It now keeps the disk's random stream, which used to start again from the seed that came before a fork.

**Test.** `room::a_wipe_gives_all_room_back`.

**Cost.** None.

**Found by:** an independent test of the kernel.
