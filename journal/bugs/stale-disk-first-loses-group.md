# An old disk that meets two empty ones wins for good

**How it shows.** A, of five nodes, is away while 100 writes are confirmed. Then A, B and C start with empty folders, and `store status` says that some data is on no disk. A gets its own disk back: the status is 0, and 7 writes get 404.
They still do once B and C have theirs, which hold those writes. Three nodes show it too, with no warning at all, if A starts with its disk while B and C lack their `osd`.

**Cause.** An empty OSD has the number of the one that it replaces, so Ceph takes it for a witness that nothing was written. The group goes active with A's log, which is from then on the one that served last.
B's and C's longer logs are rolled back as divergent.

**What was mended: the advice.** The guide said to give one of the three its disk. It now says to stop all three and give all disks back before any starts, and the status says so in short. Done that way in the case above, all 100 writes were read.

**What was tried.** Ceph's `osd_find_best_info_ignore_history_les`, set before the good disks came back, so that their logs might win. The write was denied all the same.

| considered, and not built | why not |
|---|---|
| a disk that brings a group which no other has waits for `--trust-disk` | a sound disk beside two replaced ones looks the same, and must serve with no operator, as `prove_copies_on` in `tests/tests/gate.rs` demands |
| the same, but only if the maps show that the group may have served without that disk | promising, but it needs each group's past from a stopped OSD, and maps that may have been trimmed. A mistake keeps the last copy out |
| a new number for each new disk, so that Ceph itself waits for the old one | a node's index is its OSD's number in every rule of the gate, and each replacement would need the operator's word that the old disk is lost |

So a fix is not shown to be impossible. The second is the one to try.

**Found by** an independent tester of the store's fixes.

**Fix.** All of the above is as of `77cac5d`, which also has the script that showed it. [Shelves](../shelves.md) have replaced Ceph. No disk wins. Runs with no copy are shown as lost, and a disk that comes late has its copies found again by their hashes.

**Test.** `tests/tests/shelves`: `a_disk_that_comes_late_only_adds_copies`. `tests/tests/keepers`: `disks_that_come_back_late_add_their_facts`.
