# A pipe held copies of what was spliced into it

**How it showed.** `file_medley` drained every pipe after a `splice` from a file, or else it differed from Linux (K53). There the reader sees what is written to the
file meanwhile. Such a page also takes a place of its own in the pipe, and no write adds to it, so the pipe is full sooner.

**Cause.** All transfers went through a buffer, and then through the pipe's ordinary `write`.

**Fix.** A file lends its pages, and keeps them up to date until they are cut out of it (`lent_page.rs`). Between pipes, pages move as they are. A file with pages
out can't be sealed against writing.

**Test.** `file_medley`, which has lost its detour, and `lent_pages` in `file_splice`. Of 20,000 further rounds of the medley, all agree with Linux 7.3 but for four
that splice a file's own pages back over themselves, while sendfile(2) asks that they be left alone. [Those were mended later](sockets-copied-pages.md), with sockets.

**Cost.** See there.

**Found by** the review that began this round of fixes (K53).
