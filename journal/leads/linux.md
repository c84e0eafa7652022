# Leads in the simulated Linux

| lead | outcome | evidence |
|---|---|---|
| Behind a full queue, the peer may miss a `reset` | as documented | [The faults](../../docs/scenario.md#faults) say that it goes by a packet like any other |
| `wipe` with `files` removes an installed file that was appended to | as documented | [The account of room](../room.md) has the reason |
| A fault's `files` don't match through a link | already fixed | [fault-misses-linked-files](../bugs/fault-misses-linked-files.md) |
| A copy to a synchronous file waits for each piece | already fixed | [slow-disk-copy-hangs](../bugs/slow-disk-copy-hangs.md); 8 MiB at 100 ms now take 101 ms |
| On a slow disk, `io_submit` takes its requests one by one | as documented | The faults say that it waits with them. By reading, it is as on a device that takes one at a time |
| `mkdir` works on a full disk | already fixed | [full-disk-never-tears](../bugs/full-disk-never-tears.md) |
| `{address}` stays the old one after `new_address` | open | [own-address-goes-stale](../bugs/own-address-goes-stale.md) |
| `mmap` among many gaps is quadratic | open | [many-mappings-are-quadratic](../bugs/many-mappings-are-quadratic.md) |
| Each `opendir` copies the listing; each packet walks all lasting `link` faults, and with a NAT all `peers` | not tried | They cost only real time |
| After a wipe, all seeds of a fork draw alike for the disk | already fixed | [wipe-keeps-room](../bugs/wipe-keeps-room.md) |
| Chaos cuts a small first write | already fixed | [small-write-cut](../bugs/small-write-cut.md) |
| `TCP_NOTSENT_LOWAT` takes too little of a first write | fixed now | [unsent-mark-cuts-first-flight](../bugs/unsent-mark-cuts-first-flight.md) |
| After one `accept` from a full queue, Linux lets more retried SYNs in | refuted | Between two hosts, both let in four of four that came together, and one of four that came 100 ms apart |
| A partition across an unnamed NAT cuts nothing, in silence | already fixed | [idle-network-fault-called-struck](../bugs/idle-network-fault-called-struck.md); the run says that it never struck, and names the NAT |
| Socket options and flags, one by one | fixed now | Their errors [had been compared](../probing-against-linux.md). A reading of their effects found [dont-route-ignored](../bugs/dont-route-ignored.md) |
| Freed room hides an excess over `disk_size` | fixed now | [freed-room-hides-excess](../bugs/freed-room-hides-excess.md) |
| Repeating a change of a shared volume syncs the whole host | fixed now | [shared-news-syncs-all](../bugs/shared-news-syncs-all.md) |
| Many holes stop a container too early | fixed now | [many-holes-stop-container](../bugs/many-holes-stop-container.md) |
| Scattered zeros escape `disk_size` | open | [scattered-zeros-take-no-room](../bugs/scattered-zeros-take-no-room.md) |
| A power cut should lose a synced file whose directory wasn't synced | refuted | [ext4, XFS and Btrfs keep it](../power-cuts.md#a-synced-file-in-an-unsynced-directory) |
| The limits list silent differences | fixed | [stated-differences](../bugs/stated-differences.md) |
| A private mapping of an installed file misses a write | open | [installed-private-map-stale](../bugs/installed-private-map-stale.md); not tried again |
| A pipe's reader sees a store into a lent page after a `fork` | open | [lent-page-after-fork](../bugs/lent-page-after-fork.md); not tried again |
| On tmpfs, some loads and stores leave a hole | open | [tmpfs-load-unseen](../bugs/tmpfs-load-unseen.md), [tmpfs-zeros-unseen](../bugs/tmpfs-zeros-unseen.md); not tried again |
| The trace doesn't show an incoming packet's delay | already fixed | [incoming-delay-not-shown](../bugs/incoming-delay-not-shown.md) |
| TCP is too fast behind a short queue | refuted | [short-queue-too-fast](../bugs/short-queue-too-fast.md): eight runs on Linux came within 0.1 Mbit/s |
