# Shelves in place of Ceph

**The problem.** `tidelock store` put 4,500 lines around Ceph 16.2 so that a listing could be believed after any restore. Twelve of its bugs were open, and six of those lost data.
It couldn't grow, and didn't replace a dead node's copies. With 45 of 50 confirmed runs gone, `verify` exited with 0, since a loss looked like a seed that was never run.
**`77cac5d` is the last commit with Ceph.**

nginx has since been replaced too: see [the entry on that](shelves-sync-for-themselves.md).

Once a ledger says which copies there are, the place that holds traces needs only PUT, GET and DELETE: no listing, no conditional write, no vote.

## What holds the bytes

A prototype stored parts of 8 MiB on one machine, without TLS.

| option | servers' CPU, ms/MB | verdict |
|---|---|---|
| Ceph's gateway, three copies, read back, as it was | 19 to 22 | Every byte goes through a few nodes |
| stock Ceph, not read back | 15 to 18 | Right for those who run one: a fleet takes it as a bucket. To ship it we would have to keep the gate |
| librados; with an erasure code of 4+2 | 8 to 9; 7 | A C++ library and Ceph's keys on each worker, and the same gate |
| SeaweedFS 4.18 | 16 to 20 | It confirmed 101 writes with no `fsync`, even when told to sync |
| **nginx's WebDAV, on synchronous folders** | 1 to 3 for each copy | Chosen. After a power cut it had 20 of 20 runs, and with plain folders none |

## Against Ceph

`tidelock cluster --workers 4` of `77cac5d` and of `24a6b8a9`, both built for release, took turns on one machine of 32 cores with one virtual disk. Other work kept its load at 49 to 71, so the rates are
low and noisy. Each swept 32 seeds that write 24 MiB of random bytes, and then 3,000 of `bench/tiny.yaml`, with `--rerun-percent 0`. The servers' CPU is that of every process but the workers and the submitter.

| | Ceph and NATS: three copies, no TLS | shelves and keepers: two copies, TLS |
|---|---|---|
| ready after, s | 20.7, 19.7, 22.8 | 1.4, 1.9, 1.2 |
| large seeds, MB/s | 45, 41, 41 | 197, 186, 227 |
| servers' CPU, ms/MB | 47.6, 43.4, 45.4 | 12.0, 13.4, 10.8 |
| tiny seeds a second | 148, 140, 142 | 203, **102**, 207 |
| servers' CPU, ms for each tiny seed | 5.5, 6.3, 6.7 | 4.3, 6.1, 3.9 |

An earlier run of Ceph alone gave 60 MB/s and 223 tiny seeds a second, so **for tiny seeds no gain is shown**. We don't know why the one run was slow. Half of their cost is etcd's, and a third the keepers'.
nginx took 4.3 to 5.5 ms/MB for each copy, where the prototype took 1 to 3. That now includes TLS and the audit's reading, and Ceph's figure has doubled on this busy machine too.
The gains of two copies for three, of no read-back, and of nginx for Ceph were not measured apart, except in the table above.

## nginx's settings

They were checked against nginx's manual and its DAV module's source, and each has a test in `tests/tests/shelves`.

- **It never syncs.** A PUT goes to a temporary file, which is renamed. With `chattr +S +D` on both folders, each write and the rename are synchronous. An owner may set those, so no root is needed.
  `cp -a` drops them, so each start sets them again, on every subfolder. tmpfs refuses them. Only ext4 was tried. A synchronous write blocks one of nginx's processes, hence eight, and buffers of 8 MiB.
- **A PUT replaces a file.** The usual guard, `if (-e …)`, runs when the headers come, and the rename when the body has. So a worker could begin two writes of one name, commit the first, and then finish the second.
  `limit_conn` on the name allows one PUT at a time, and `try_files` looks for the name in a later phase, while that is held. A PUT to a staging name and a MOVE would have needed checks on the client's `Destination`, and has a race of its own.
- **Roles are in client certificates.** Tokens would have been secrets that every shelf knows, so that one shelf could have deleted from another. etcd needs certificates anyway.
- **Settings and keys are files in memory.** A shelf then starts on a disk with no free block, and its backup has no secret. For the same reason fullness is the *absence* of a file.
- **Its workers outlive a master that is killed,** and keep the port. So the master gets SIGTERM when the shelf's process dies, and that process adopts and ends orphans.

## The audit

Its rules are a pure function of what is known of one blob (`audit/steps.rs`). A test puts 5,000 random histories of rot, vanishing and returning files, restarts, deaths and retirements through them.

- **A loss can be refuted.** A shelf that starts before its disk is mounted has all its copies recorded as lost. If those were then deleted, or forgotten, the disk's return would bring only garbage.
  So a missing copy stays in the ledger, and is looked for at each start and in rotation. It counts again if it is needed, and is deleted if it isn't.
- **A dead shelf's copy is given up only when it has been replaced.** That makes an early verdict cheap, so it comes after 30 s, and a reboot costs only what was copied meanwhile.
  A blob whose copies are all on dead shelves is given up only while two machines take writes. Otherwise a keeper that is cut off from the shelves would have every seed run again.
- **Every new copy has its size checked too.** A shelf can go back between a write and its fact, after the audit of its start. One rule covers that, and a worker that names a copy which it never wrote.
- **A copy that two sweeps name is never deleted as spare.** A worker may commit copies and losses. It could otherwise name another sweep's copy under its own, call that lost, and have the audit tidy it away.
- **What was read is not in the ledger.** That would be a fact for each copy in each round, for ever. So a new term starts with the sizes, and its rotation at a random place, and the status says how many copies it hasn't read yet.
- **The status looks before it answers,** at up to 1,000 sizes. Without that, files removed beneath a running shelf would be called whole for up to 30 s.

With 100,000 small blobs on three shelves, on a machine with a load of 50 to 70, the fleet was whole again 11 s after a shelf's restart and 16 s after that of its one keeper. That took 275 MB, and some 5% of a core at rest.
The search for work goes through all blobs, and rests twenty times as long as it took. Millions of blobs have not been tried, and may need a queue.

**A wrong guess.** The report counted a blob as lost if all its copies were. The random histories found one whose spare copy had been deleted and whose others then rotted, and the status called that whole.
The rule is now that a blob with no sound copy is lost unless it has expired.

## Passing over a shelf

A write is overtaken by one to another machine if it takes twice as long as the quickest of the same blob, and half a second. A fixed limit would add half as many writes again just when all shelves are busy.
While none has ended the limit is 2 s and a second for each 5 MB. These figures are guesses, and were tried only on loopback. Each try has a new name, so none is repeated, at the cost of a file that nobody knows of if its answer is lost.

## Left for later

Repairs pass through the elected keeper. Workers could do them as jobs. Copies are placed at random, with no regard to size or zone. Files that the ledger doesn't know are never collected.

## Metrics, and retiring a silent shelf

`fleet status --metrics` serves the status as gauges. The elected keeper could have, but its series would then move with each election, and fall silent just when no keeper serves.

`fleet retire` used to take a shelf for empty if it missed one probe after its deletions had been ordered, or held copies that were called lost and might be back. Such a shelf is now waited for until it answers or is taken for dead.
