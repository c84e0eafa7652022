# A limit: a writable private mapping of an installed file can miss a later write

**How it shows.** A program opens a file that came with the host for reading only, and maps it privately and writable. Then the file is written. On ext4 the pages that it hasn't stored into show the new bytes, and here the old
([script](../../tests/limits/installed-private-map-stale/run.sh)). POSIX allows either. A real overlayfs keeps the old bytes too, unless the file had been copied up before, as by opening it for writing.

**Cause.** Such a mapping [can't go over to the copy](private-map-stale.md), since we can't tell which pages are its own.

**Tried.** To copy the file up just before the mapping becomes writable works, and is done if its descriptor was writable, now for `mprotect` too (`a_mapping_of_an_installed_file_that_is_made_writable_shows_later_writes` in `files.rs`).
That file then takes its host's memory. It wasn't built for read-only descriptors, since the data of every library is mapped through one: each host would hold a copy of all its libraries.

**Why it is a stated limit, and no open bug.** POSIX leaves it open, and a container's overlayfs gives the same answer as we do.

**Found by:** not recorded.
