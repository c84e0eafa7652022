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
| that, and start only the freshest majority of monitors | chosen. The tests of `gate/` try every order for three to five nodes |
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

**Wrong guess:** *a silent node whose OSD is down is harmless, since it will come back through the gate.* A node that is cut off or paused
doesn't restart. A reviewer saw that in `releases_pools`, and it lost data at the first try on five machines. Node 1 had missed writes, node 3
had been rolled back, and both had just passed the gate. Then node 2 was cut off, then nodes 1 and 3, and then node 2 again. During the second
partition the others lowered `min_size`. During the third the two stale OSDs came up and served, and node 2's copies never came back.
Of 3,843 objects that a probe had written, 128 were gone, and finished seeds were pending again. A submitter then ran those seeds
again, so the store looked whole in the end: only a record of the answers showed the loss.

| option | why not, or what came of it |
|---|---|
| whoever releases the pools first sets `noup` on silent nodes | a node that was only cut off would have to notice that, and the two race. Not tried |
| release only while every node answers, and none is at the OSD's gate or peering | chosen. The same faults then lost nothing, and writes stopped for 67 s. A node that dies during a return now stalls its data until it is back |

Two narrower races were found by reading, and never seen. A peer may go down between a node's look at the map and its look at its placement
groups. Every node is now asked afresh for the groups that it leads, and the answers count only if all are of one map.

### A release that comes late

A node may decide to release the pools, stall, and do so during a later return. At first the returning node raised `min_size` again at each
look, which left a gap of about a second.

| option | why not, or what came of it |
|---|---|
| make the command depend on the map's epoch | Ceph has that only for `setcrushmap`, and CRUSH can't say `min_size` |
| a releaser announces itself, and the gate waits for it | enough for a stall, but a node may die with its command still in the network, or in a paused monitor's socket |
| that, and restart every monitor before a hold | it would drop such commands, at the price of seconds and of a second protocol. Not tried |
| no command says "release" | chosen. `osd pool set POOL size 3` resets `min_size` to the leading monitor's *default*, and each node sets its own monitor's default through a local socket |

So a command is harmless whenever it arrives. A node lowers its default only after it has withdrawn its promise and then seen nobody at the gate,
and an OSD starts only after its node has announced itself and then seen every promise: Dekker's order. The OSD now starts only once the pools
are held, so `noup` is gone too, whose `unset` could have come late in the same way. `gate.rs` sends the command in the middle of a hold.

### A node that is superseded

The fleet's tests once restarted a node and struck the next one at once. With the gate they had to wait in between, and so tested less.

If the others have gone on without a node *since it started*, the gate has nothing to add. Each placement group has then been active with two other
OSDs, which know all that this node ever confirmed, and Ceph's own peering insists on hearing one of them. The node learns that in its first
milliseconds, from fresh answers, and remembers it. It then starts like a node that was only cut off: nothing is held, and another node may fail
meanwhile. The waits are gone from those tests. On real machines such a return took 7 to 11 s, and stalled nobody.

A node that starts when another is already silent must still wait. That can't be helped: the third node can't tell this from the case in which the
other two went on without it, and one of them then lost its disk. The argument also needs the three copies to stay on the same nodes, so an OSD that is down is no
longer marked out.

### Full disks

We filled three nodes of 2 GiB with a sweep. Writes waited, reads and listings went on, and progress named the store. But nothing said why, and there was
no way out, since a disk's size was read only when it was new. `store status` now says so, and a node grows its disk when it is restarted.

**Wrong guess:** *without `noup`, a restarted OSD needn't be marked down first.* Three full nodes that were restarted together with larger disks never
came up. An OSD won't boot until the map has its fullness right, and the monitors ignore its word while its last run counts as up.

## Patience

A deadline of 4 s had made 1,000 workers eight times slower than 75: each write that overran was sent again. Now a slow request is left
alone, and its address is judged by a `HEAD` that is also sent to the others. That tells a dead gateway, or one cut off from its peers,
from a store that is slow or stalled as a whole. The last resort is 60 s, and as much again for each MiB.

**Wrong guess:** *an address that fails that test is dead.* When 1,012 workers fetched the programs at once, gateways answered 503, and
1,330 requests were moved for it. A busy answer now counts as an answer.

**Reading each write back** costs 9%: 92 workers stored 218 small Driftnets a second without it, and 199 with it, in one run each. The
signed checksum of a request would make it nearly needless. We kept it.

## Batches

A tiny seed cost two listings, two writes and two reads, and 1,000 workers made 158 a second.

| option | why not, or what came of it |
|---|---|
| workers take single seeds, and commit what they have together | it adapts best, but the queue would hold 50,000 unacknowledged jobs. Not tried |
| a job is a run of seeds, sized by the submitter from the runs so far | chosen. A worker that finds a job too long or too large gives the rest back |
| a batch as a data object and a note | two writes, and orphans. One object, with its index first, has neither |
| batches of 8 MiB | 1,000 workers would put 8 GiB in the store's line. We cut them to 2 MiB before trying |

A seed is found by listing two small folders, its own and its block's. A run is named by a seed and its branch points, so a hunt's
branches go in the same batches, and two branches are never taken for two results of one seed.

Batches made a listing unsafe in a new way: `collect` may move a run to a key that the listing has passed. So a collector changes a stamp
before it deletes, and a reader that sees that lists again.

Reruns used to wait behind the whole sweep: none had run after 4,274 seeds. They now have a lane in front. And a seed was once set aside
for "4 workers died" with two of them alive, since overloaded servers lose leases. A worker now counts as dead only if it misses two
roll calls.

## On real machines

Servers had 8 cores, and the workers shared 44 to 46 machines of 6. Traffic went through tunnels that use those cores, and processors
differ by up to 2x between machines. The figures are `bench/sweep_waits.py`'s: the rate over the whole run, and *steady*, without the
first and last tenth of the seeds. These are all the runs that were made. The small Driftnet's trace shrank from 0.8 to 0.4 MB meanwhile.

| three servers | workers | seeds a second | steady | slowest 1% of waits |
|---|---|---|---|---|
| 150,000 tiny seeds, not read back | 1,012 | 6,716 | 8,931 | 7.9 s |
| 0.8 MB, not read back | 23, 92 | 86, 204 | 92, 218 | 0.8 s, 1.7 s |
| 0.8 MB | 92 | 186 | 199 | 2.0 s |
| 0.8 MB, three runs of 28 s | 1,012 | 139, 165, 127 | 161, 228, 157 | 21, 21, 23 s |
| 0.4 MB | 46, 138, 276, 276 | 135, 331, 352, 298 | 172, 390, 434, 392 | 1.7, 3.2, 5.5, 6.5 s |
| three runs of 34 s, with no overlap while the store is slow | 1,012 | 162, 282, 280 | 224, 304, 319 | 33, 24, 22 s |
| the same; a server goes silent for 28 s, and returns | 1,012 | 187 | 213 | 56 s |
| three runs of 26 s, with resting | 1,012 | 253, 184, 239 | 301, 212, 286 | 23, 24, 24 s |
| the same; a server goes silent for 28 s, and returns | 1,012 | 130 | 131 | 55 s |
| one run of 86 s, with resting | 1,012 | 332 | 364 | 49 s |

**Two targets were missed,** until [the window](window.md). We wanted 80% of the best rate from ten times the workers that saturate the store, and the median of those
three short runs is 66%. The one longer run held 84%, though its slowest waits were long. And we wanted waits under 30 s when a server fails at that load. Workers that start together all send their first
job at once, before any has learnt to rest, and the store then serves them side by side and finishes all after 20 s. The server failed
within that wave. On one busy machine, with the servers held to two processors, 600 workers made 611 seeds in their first minute and 12
made 1,345.

**Wrong guess:** *patient clients are enough.* They stopped the collapse, but a store with a thousand uploads in progress does less than
with 276. So workers now rest while its line is long.

**Seven servers, with faults.** During 20,000 small Driftnets by 1,058 workers, one machine of workers was destroyed, two were paused and three
cut off for 25 s, and a server was cut off and lost power. It took 49 s, and the slowest 1% of waits were 23 s; the logs of two machines
are lost. 199 seeds were run twice. 88 workers then verified all 20,523 stored runs in 23 s.

With the same kinds of fault, 46 full Driftnets took 100 to 178 s each, and 9 to 19 s to store their 180 MB. The longest wait was 50 s.
One seed was set aside and needed `--retry`: with 23 workers on each machine, some machines took many jobs and ran out of process ids.

**The history check** on five nodes failed at first, for two reasons. One is the unsynced backup above. The other was NATS 2.9: after a
power cut on all three of its servers, it never again agreed on its own metadata, so no queue could be made. It now starts empty. The same
faults then broke nothing.
