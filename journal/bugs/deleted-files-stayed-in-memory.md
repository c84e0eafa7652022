# The text of deleted files stayed in memory

**How it showed.** A host that wrote 250 files of 256 KiB, and deleted each at once, took some 60 MiB more than one that wrote the same text to one file.
Tor does that with each consensus, and in a network of 3,900 hosts it came to 2.9 GiB.

**Cause.** The line reader keeps up to 256 streams, and each kept the buffers of its largest write. It isn't told when a file goes, and can't be: a deleted log may hold a service's last words.

**Fix.** A new stream, or the first write after a second, has the silent streams give up all but their unfinished line and its context, and their last 32 KiB while those can still be last words.
That happens at the guests' own writes, so it is the same in every run.

**Test.** `deleted_files_leave_little_of_their_text` in `tidying`.

**Found by** a census of the pages of a large Tor network.
