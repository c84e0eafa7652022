# Keepers: journals that are believed, and an etcd that isn't

**The problem.** The ledger can't be replaced, and any server may come back with an old or an empty disk. Raft assumes that none does. In a prototype,
stock etcd lost 100 of 100 confirmed writes when a member with an old disk met one that lagged. With a new folder and a learner at each start it lost none.
That left open how a whole fleet starts again, how etcd stays small, and who notices when everything goes back.

## What holds a fact

| option | outcome |
|---|---|
| etcd's database, with finished blocks sealed into files | Weighed on paper. Facts would have three homes (etcd, blocks, journals), and a reader would have to join them. A learner would take the whole database, which took 0.6 to 7 s for 100 MB in the prototype |
| journals alone, written to a majority | A set needs no order. But an election and a safe return of a stale member are consensus, which we don't write |
| **journals, with etcd as a pipe** | chosen |

Each block of facts is a new value of one key, which every keeper watches. A block is *sealed* once a majority of the journals has it, and the elected keeper then
compacts it away, after 2 to 4 s. So the journal is the file of sealed blocks, and a keeper that has missed some takes them from another's journal.

Since no start reads etcd's folder, etcd runs with `--unsafe-no-fsync`, and the old folder is deleted and not kept: whatever only it held was never confirmed.
What that flag gains by itself was not measured. `--strict-reconfig-check` is off, because it adds no learner while any member is dead, so one dead keeper of five would block every restart.

**etcd's quorum is not enough.** Each join removes a member first, so five keepers can shrink to two voters, and the other three can then be told to go on without those.
Every answer therefore needs a *round*, in which a majority of the plan's keepers confirm that they are in this cluster and hold exactly these facts. Requests share rounds, which is the group commit.
An answer of a duty waits for a renewal of the lease too. The first version trusted its clock there, which stands still when a whole machine is paused.

## Naming a set of facts

A *position* is a count and the sum of the facts' keyed hashes, and a keeper knows it for each prefix of its journal. That one idea serves as a cursor that is valid at every keeper and
in every cluster, as the test that two journals are equal, as the point from which to merge, and as a client's question "do you still have all that I was told?". A hash chain would have
needed one order in all journals, and so a rewrite at each merge. Sending each receipt's id would cost a reader 16 MB for a million facts, each time that it connects.

## The start

Keepers that wait pull each other's journals until their positions are equal. The cluster is then named by each founder's *ticket*, a nonce with that position, so there is no coordinator,
and no ticket votes in two clusters. A voter leaves only on evidence that its majority is gone. Leaving after a timeout was rejected: with one keeper dead, a pause of a second would have stopped the fleet for good.

`keeper/model.rs` searches all states of those two decisions, with no limit on the number of faults. From each it checks that no confirmed fact is denied unless a skip is named, and that the keepers serve again
with every journal merged. It reads all reports at one instant, and follows one fact.

| keepers | named by `--without` | clusters at once | states |
|---|---|---|---|
| 3 | 0, 1, 2, 3 | any | 957; 9,177; 22,331; 15,105 |
| 5 | 0 | any (once, 80 s); 3 in the tests | 1,584,786 |
| 5 | 2 | 2 (once, 90 s); 1 in the tests | 1,235,907 |

It found no flaw in the decisions. It does find the loss when a majority may found by itself.

On real etcd, writers and readers ran through 150 rounds of pauses, kills and old or empty disks on three and five keepers, and no read lacked a fact that anybody had been told.
Three keepers also run as guests of Tidelock, where 31 seeds of chaos lost nothing. A seed takes one to two minutes. With a later build seed 1 failed, as stock etcd panicked 2 ms into an injected I/O error, though its keeper
recovered and every fact was there. [That panic is now excused](bugs/logged-panic-blamed.md), and so is [its keeper's quotation of it](bugs/etcd-panic-blamed.md).

**What the first tests missed.** A test of a paused keeper passed without ever taking blocks from a journal, since etcd replays up to 6,000 entries whatever is compacted. Another now goes beyond that.
And an elected keeper that its peers reached and its clients didn't stopped all jobs, which the fleet's tests of partitions found. The others now relay calls to it.

## A machine that goes back with its memory

A and B confirm a fact while C lags. Then A is away, and B is restored from an earlier snapshot. B has not started again, so it votes, and B and C deny the fact.

| option | outcome |
|---|---|
| The hypervisor's generation ID | [Tried before](bugs/memory-goes-back.md). The notice comes late, and on many machines never |
| Every answer needs all three | Safe, but no keeper may fail |
| A keeper that was paused or silent counts as restarted | Weighed on paper. A stall of one process would stop a fleet that has a dead keeper, and `a_keeper_that_was_paused_makes_a_majority_again_without_a_restart` forbids that |
| A majority first expels the keeper that lags | Weighed on paper. B forgets the expulsion as it forgets the fact |
| **Compare monotonic clocks** (`keeper/clocks.rs`) | Chosen. It adds a header to each answer between keepers, and no message |

A restored machine's monotonic clock goes on from the snapshot, while that of a process which was paused, starved or cut off has lost nothing. Each exchange bounds the offset of two clocks, as in NTP.
A round needs a majority whose offsets are unchanged, or else all keepers. Of two that have parted, neither is believed: the one that lost less may have gone back while the other was frozen. A date that leapt forward counted as lost time too,
until [that stopped fleets](bugs/date-step-stops-fleet.md). A new offset is trusted when its keeper has confirmed a successful round that began after it was seen.
The price is that of three keepers, one whose whole machine was frozen waits for a dead one, as after a restart.

Reading the code for this showed a second hole. B's vote can make etcd forget the block, and A then confirmed C's round, because its journal *had been* at that position. A confirmation now names the
journal's own end, which the asker must find among etcd's later blocks. Each block has a nonce, as such an etcd uses a revision twice. No test makes etcd forget, since that takes a true snapshot:
the tests use a paused process with a preloaded clock, and no hypervisor. Neither change was timed.

**What no protocol can observe.** Suppose that the restore leaves B's clocks where they would have been: the hypervisor puts them forward, or C was frozen for just as long, or less time was lost than a network's delay can hide.
Take a second history, in which B's process was only paused at the snapshot, and A died with nothing written. B and C hold the same bytes in both, read the same clocks, and hear the same from A and from a client without receipts: nothing.
So they act alike. To survive one dead keeper they must answer in the second, and so they deny the fact in the first. The manual states this as a term. The fact is still in A's journal and in its receipts, and either brings it back.
Our slack of 0.1 s widens that residue a little, so that clocks which drift apart during a partition cause no wait.

## Speed

Three keepers and one client process shared a 32-core AMD EPYC guest and its disk, under a load of 70 to 85 from other work. Facts had 200 bytes. These are three runs of
`cargo test --release -p tidelock-tests --test keepers -- --ignored --nocapture`.

| | |
|---|---|
| one writer | 95 to 170 commits/s; median 5 to 10 ms |
| 32 writers | 1,200 to 1,800 commits/s; median 17 to 22 ms |
| 1,000 writers | 2,600 to 4,600 commits/s; median 210 to 330 ms, 99% within 1 s |
| committing a million facts in batches | 20 to 23 s |
| reading them | 2.0 to 2.6 s; 3.5 to 4.3 s the first time, for the receipts |
| with those, one keeper restarts, on its own disk or an empty one | 4 to 11 s |
| all restart | 4 to 5 s |
| a commit that meets a paused keeper | 3.7 s |
| the most memory of a keeper, and of its etcd | 320 MB, 580 MB |

The machine had a load of 25 to 85, so single runs differ by half. At a load of 30 one writer waited 3.3 ms, and 32 made 3,900 commits a second.

- With 1,000 writers in one client, the first version made 2,000 to 2,700 commits a second. My guess was that the client listed its folder of positions too often. Keeping them in memory
  gave 290 to 2,100, which is no gain. The profile showed ext4 looking for an inode that wasn't recently deleted, as each answer made one file and deleted another. With a rename it is 3,300 to 3,800, though those runs also leave out the time to connect.
- One of four runs then still fell to 300. Each slow call probed its keeper on a connection of its own, which made all slower. A client's calls now share their probes, and none of three runs fell. So few runs don't prove the cause.
- A join after heavy writing often takes 7 s longer. That is the length of etcd's timeout for publishing a new member, so my guess is that the snapshot overtakes that request. I didn't confirm it.
- Of a read, a fifth goes to BLAKE3, as each fact is checked against the index. That is what notices a disk that changes beneath a running keeper.

**Dependencies.** etcd's JSON gateway on a Unix socket needs no gRPC and no `protoc`. `axum` adds six packages, and 0.3 MB of code by its symbols; the keeper and its client add 0.5 MB. `hyper`, `reqwest` and `rustls` were there for S3.
