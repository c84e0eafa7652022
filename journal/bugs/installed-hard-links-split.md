# Installed hard links are separate files

**How it showed.** A guest wrote to one of two hard links in a bound folder, and the other kept its old bytes.

**Cause.** An input is a path with its bytes, and each name gets an inode of its own, as on overlayfs without its index.

**No fix yet.** The inputs could record which names share a file. But that is lost in each `git clone` or `cp -r`, and build tools add links of their own, so equal projects would have different digests. To stop by name at such a write depends on the same fact. Neither was built.
To ask for a file's other names only at its first write would confine that to the runs in which Linux differs too. But the answer takes a walk of the whole mount, every sweep would have to record it for each included file,
and names that are open or mapped already would have to be joined. That is the design to try. It adds to what bundles record, so it needs a new format. A link that a guest makes works.

**Test.** The script in `tests/known_bugs`.

**Cost.** None.

**Found by:** not known.
