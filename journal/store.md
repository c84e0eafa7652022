# The store

**The problem.** We kept our own quorum over Garage's nodes. Garage holds a bucket's index on three nodes whatever their number, so
with seven we counted one disk many times: a refused write was reported as finished, and was pending again when that disk went.

**Replication is the store's job.** We talk to one strongly consistent endpoint, and the quorum, the read repair and Garage are gone.
Of the two stores that were tried on three nodes and six cores, Ceph made 510 small durable writes a second and Garage 31 to 96. Garage
ignores `If-None-Match`, and denied confirmed objects for eight minutes after a node came back with an old disk.

## The gate

Stock Ceph breaks if a node that missed writes and a node with an old disk meet while the third is down. A node can't tell that its disk
is old: a snapshot of a running node has the current maps. So every start is treated alike.

| option | why not, or what came of it |
|---|---|
| wait for a quorum of the others, or start all together | not enough. Two stale monitors can win the race against a third that starts with them |
| that, and start only the freshest majority of monitors | chosen. `gate.rs` tries every order for three to five nodes |
| an OSD starts only while all others are up | a peer may die before the logs are compared, and when all start together two can peer first |
| that, with `nodown` | a booting OSD is marked down for an epoch all the same. We rejected it by reasoning, without a test |
| that, with `min_size` raised to 3 until it has peered | chosen. It stalls the store for a few seconds at each return. Any node lowers it again, since the one that raised it may die |
| wipe every disk that returns | loses all after a power cut on every node |

The price is that a node which is away holds up the return of every other. With one of three gone for good, nothing can show whether
a second one's disk is current, so that takes `--trust-disk`.

`tests/tests/gate.rs` has a node killed, paused, rolled back and emptied, two emptied at once, and the lagging and the rolled-back node
with the third up, down, and starting with them, while clients write, read and list through every gateway.

**Wrong guess:** *restoring a few hundred objects is quick.* It took minutes. The gateway keeps over a thousand objects of its own, and
Ceph took the virtual disk for a spinning one and restored ten objects a second.

**Wrong guess:** *a node's own files are safe once it has synced them.* On real machines a folder was restored with `cp`, and a power cut
100 s later left files of it empty. The node refused the folder, and the other four waited at the gate until it was emptied by hand. A
node now syncs its file system before it starts.

## Patience

A deadline of 4 s had made 1,000 workers eight times slower than 75: each write that overran was sent again. Now a slow request is left
alone, and its address is judged by a `HEAD` that is also sent to the others. That tells a dead gateway, or one cut off from its peers,
from a store that is slow or stalled as a whole. The last resort is 60 s, and as much again for each MiB.

**Wrong guess:** *an address that fails that test is dead.* When 1,012 workers fetched the programs at once, gateways answered 503, and
1,330 requests were moved for it. A busy answer now counts as an answer.

**Reading each write back** costs 9%: 92 workers stored 218 small Driftnets a second without it, and 199 with it, in one run each. The
signed checksum of a request would make it nearly needless. We kept it.
