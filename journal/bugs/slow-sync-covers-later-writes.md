# A slow sync also saved what was written while it waited

**How it showed.** A group commit that confirmed too much lost nothing in 40 seeds under `slow_disk`.

**Cause.** A call waited first, and then wrote back all that was dirty.

**Fix.** A sync that must wait takes a copy of the file's dirty pages when it begins, and writes that. A list of pages would not do, since small records share one. `sync`, `syncfs` and writes with `O_SYNC` were [mended later](slow-whole-sync-covers-later-writes.md).

**Test.** `slow_syncs::what_is_written_while_a_sync_waits_may_be_lost`.

**Cost.** One more copy of those pages, only under `slow_disk` and `hung_disk` on a host that may crash. Not measured.

**Found by:** an independent test of the kernel.
