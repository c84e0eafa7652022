# The repair of many small copies waited for the keepers' rounds

**Found by** the promise check, with seed 4410 on five keepers. It broke P45.

**How it showed.** A shelf with 16,972 small copies was emptied on a busy machine. After 300 s, 3,559 blobs still lacked a copy.

**Cause.** Each lost copy took a look of its own, a commit of its loss, and a commit of its new copy. A transfer also kept its turn during that commit, and there were two turns for each shelf.
So a round of the keepers brought only a few copies, however small they were.

**Fix.** The screening asks a shelf which of a thousand copies have no file, and commits their losses together. A copy that merely can't be opened still gets its own look, and so does each one on an older shelf.
Blobs of up to 1 MiB are copied in batches of 64 with one commit, eight at a time for each shelf. No transfer keeps its turn while it commits.

**A first attempt** left over 200 commits for 1,000 copies, in two runs of three. A blob that the rotation had picked for a look went on to its copy alone. Now every small copy waits for a batch.

**Test.** `many_small_copies_that_are_lost_share_their_commits` allows 200 commits for 1,000 lost copies. Eight runs took 19 or 20, where the old rule made two for each copy.

Five keepers mended an emptied shelf of 17,000 tiny copies in 66 s with 494 commits, and in 101 s before. Those are single runs, side by side, of builds that don't optimise the fleet's code, under a load of about 130.
Each copy still takes three requests, and three syncs on its shelf.
