# A write whose gateway died leaves its folder in listings

**How it shows.** A node is killed while writes of `dN/x` go through it. A listing with `delimiter=/` then names `dN/` for writes that never happened, though a flat listing and `HEAD` have no such object. To write and delete the key doesn't help.
Small pages get slow too: 193 objects among 407 such writes took 6 to 7 s in pages of three, against 0.6 s. Tidelock's own commands list without a delimiter.

**Cause,** as inferred from outside. Ceph makes a common prefix of any entry of the index, even a pending note, and checks only plain entries against their objects.
A flat listing used to remove such a note after 120 s, and with it the wrong answer. Since [notes are kept](long-pause-unlists-writes.md), nothing does.

**Why it stays.** No fix was built. To remove a note is safe only if its gateway can never complete it, and a paused gateway looks like a dead one. Any timeout brings back confirmed writes that no listing has, which is worse.
A fix needs proof that the process which made the note has ended, or a change to Ceph's listing.

**Found by** an independent tester of the store's fixes.

**Fix.** All of the above is as of `77cac5d`, which also has the script that showed it. [Shelves](../shelves.md) have replaced Ceph. Nothing lists a shelf, and a write gets its name only when it is whole.

**Test.** `tests/tests/shelves`: `a_write_whose_shelf_or_client_died_leaves_nothing`.
