# A shelf that may not write in `blobs/` was called whole

**How it showed.** After root has restored a backup, `blobs/` belongs to root. The shelf then stored nothing, and `fleet status` said whole. So it did for a keeper's `inputs/`.

**Cause.** A server's trial write is in its top folder.

**Fix.** Each trial also asks Linux whether the server may write in each folder that it adds files to, and the status names one that refuses. Such a keeper still has its journal, so `--without` doesn't skip it.

**Test.** `disks::a_fleet_is_not_whole_while_a_server_may_not_write_in_one_of_its_folders` in `tests/tests/shelves`.

**Cost.** A shelf makes 258 more calls every 2 s. One closed subfolder has workers pass over the whole shelf.

**Found by** an independent test of the fleet, by reading.
