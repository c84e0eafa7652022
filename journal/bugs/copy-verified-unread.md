# Workers vouched for a copy of their store without reading it

`verify COPY --queue` called a damaged copy verified, because the workers of the original took its jobs.

**Cause.** The queue was named after the place in the head, which a copy keeps.

**Fix.** The queue's name covers something that no copy has: the head's inode in a folder, and its time of modification in a bucket. A snapshot may
keep even those, so a worker also says where it has read, and its word counts only for that place. A ticket in the store would not do, since `verify`
needs only a key that can read.

**Test.** `the_workers_of_a_store_do_not_vouch_for_its_copy` in `tests/tests/workers.rs`.

**Cost.** Workers that share a folder must see the same inode numbers. If they have mounted it elsewhere than the auditor, the auditor checks every
run by itself.

**Found by** the review that began this round of fixes.
