# A shell's trace was taken for a complaint

**How it showed.** Under `set -x`, `[ -f seed ] && load &` before `exec server` failed the run if there was no seed.

**Cause.** A helper's status is [an answer](shutdown-blames-finished-helper.md) only if it has written nothing to stderr, and the trace goes there.

**No fix.** To take no line that begins with `+` for a complaint was tried, and undone: a helper's real complaint that began so then passed. It has the same bytes as a trace.

**Test.** The script in `tests/known_bugs`, and `entry_points::a_helpers_complaint_counts_however_it_begins` for the other side.

**Cost.** None.

**Found by:** an independent test of verdicts.
