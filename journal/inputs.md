# Asking for files

**Problem.** 3,900 processes each make the same look-ups as they start, and each must be recorded, a miss too. A round trip
to the engine costs about 6 µs, and holds up a worker.

**The catalog.** Answers go into shared memory that every host reads without locks. An open-addressed table must be sized for
the largest run, and then scatters the hundred hot answers over a hundred pages, each a page fault in every process. Chains
from a few pages of heads grow long. A hash trie in an append-only log needs no size, and keeps the earliest answers together:
32 to a page. This was reasoned, not measured against the others.

**A listing holds a directory's names,** not their hash. The manifest is larger, but replay can say which name was added,
and a bundle that lists a whole folder can answer for every path that is not in it.

**Bundles and images share one reader,** a tar file read in place. Nothing is unpacked under a name that an archive chose,
so there is no path to check. 20,000 damaged bundles, as many damaged images and as many layers of hostile paths and links
found no panic and no wrong answer, nor did a million damaged ELF files in the patcher.
