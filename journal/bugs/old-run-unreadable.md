# A run of an earlier build could be neither read, replayed nor bundled

**How it showed.** `77cac5d` refused the trace of every run of `b49ecbf`, and would have refused its own after a change to a comment. `replay` and `bundle`, which do
without the trace, said that `/.tidelock-linker/cache` had changed.

**Cause.** A trace's layout was named by a hash of the sources. The linker's cache, an input of Tidelock's own making, had gained padding.

**Fix.** Formats have numbers, and old ones are read by a description of their types. A listing that names the old form of the cache gets it. See [formats.md](../formats.md).

**Test.** All of `formats.rs`.

**Found by** a review of `77cac5d`.
