# What makes a fleet whole

**The problem.** `fleet status` said "whole" unless it knew of a flaw, and operators replace disks on that word. It missed full keepers, a lack of inodes, a dead disk, an emptied bucket, an unreadable object, rotten inputs and a lost build.

**The rule.** Each part must have been shown: a server by a write that it has lately synced and read back, an input by each keeper's list, and a copy by a finding that any failed look revokes.

**Whose fault a failed read is.** One bug wanted failures counted as damage, and another wanted them not to be. A small probe can't tell them apart, since it passes a link that drops large packets. So the audit reads
another copy of a like size from that shelf, and blames the first only if it fails again after that. If there is no other, the copy stays unknown, and the fleet not whole.

**A bucket.**

| option | verdict |
|---|---|
| check 100 sizes a second, as on shelves | 8.6 million requests a day, also when nobody asks |
| list the blobs | One request for 1,000, but of all sweeps together, and absence from a listing proves nothing |
| **let each command ask for its own sweep's sizes** | Chosen. The code was there, for shelves that the audit can't vouch for |

**What a keeper fetches before it votes.** The plan was to fetch only what facts name. But an input is confirmed before its fact is written, so a keeper with a new disk would vote without it, and leave one copy of confirmed data.
A keeper therefore still fetches what the others list, but only as far as it fits. The census says what is needed, and the status checks that on every keeper.

**Left as it was.** `verify` and expiry find a sweep's inputs through its layers, and not through the census. Rot in a file that nobody has read still shows only to `fleet audit` and the rotation.
