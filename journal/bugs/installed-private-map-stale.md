# A writable private mapping of an installed file missed a later write

**How it showed.** A program opened a file that came with the host for reading only, and mapped it privately and writable. Then the file was written. On ext4 the pages that it hasn't stored into show the new bytes, and here they showed the old.

**Cause.** Such a mapping [couldn't go over to the copy](private-map-stale.md), since we couldn't tell which pages were its own.

**Not built.** To copy the file up before the mapping becomes writable would give each host a copy of all its libraries. To take each page that still has the old bytes for the file's would misjudge a store of the same bytes, which was right before.

**Fix.** At such a write the run begins again with [that host's first stores watched](../first-stores.md). The mapping then goes over to the copy, and takes its own pages along.

**Test.** `a_writable_mapping_through_a_read_only_descriptor_keeps_only_its_own_pages` in `files.rs`, which compares with Linux.

**Cost.** Such a run's past is computed twice, and that host takes a fault for each page that it writes.

**Found by:** not recorded.
