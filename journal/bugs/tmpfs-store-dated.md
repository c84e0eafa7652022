# Open: a store on tmpfs dates its file where Linux's doesn't

**How it shows.** A program loads from a page of a shared mapping on tmpfs, and then stores into it. Linux leaves the file's time alone, and we move it
([script](../../tests/known_bugs/linux/tmpfs-store-dated/run.sh)). So do we for a page that was first stored into over 30 s ago. POSIX asks for that, but a program that relies on it passes here and fails on Linux.

**Cause.** Linux's tmpfs has no writeback, so a load maps its page writable. We [see every first store](store-dated-late.md), and no load.

**Not built.** Pages would have to be inaccessible until their first load, by the guest or by any call, and Linux's fault-around, which maps a page's neighbours too, would need a model.
