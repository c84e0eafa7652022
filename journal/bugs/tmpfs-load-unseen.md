# A limit: a load on tmpfs is unseen if its mapping is executable

**How it shows.** A program loads from a hole through an executable mapping of a file on tmpfs. Linux gives the hole a page, and if the mapping is shared, a later store there doesn't date the file. Here the hole stays, and the store dates it
([script](../../tests/limits/tmpfs-load-unseen/run.sh)). The hole also stays after a load through a private mapping that had no holes when it was made. And a hole that is punched beneath a private copy of a page gets a page at the next touch of that copy, where Linux's doesn't. All bytes are right.

**Cause.** [The fix for other mappings](tmpfs-store-dated.md) makes untouched pages inaccessible, and these are what it leaves.

**Why.** Code is also read by the translator and the watchdog, at moments that depend on the machine, so their reads can't count as touches, and they would each need a way round the protection. Private mappings with no holes are those of programs and libraries, which the loader reads in the same ways. Which private pages are copies [isn't known](lent-page-after-fork.md).

**Why it is a stated limit, and no open bug.** Every byte is right, and only a file's count of blocks and its time can differ.

**Found by:** not recorded.
