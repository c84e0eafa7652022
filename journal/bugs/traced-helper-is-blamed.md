# A shell's trace was taken for a complaint

**How it showed.** Under `set -x`, `[ -f seed ] && load &` before `exec server` failed the run if there was no seed.

**Cause.** A helper's status is [an answer](shutdown-blames-finished-helper.md) only if it has written nothing to stderr, and the trace goes there.

**Tried before.** To take no line that begins with `+` for a complaint was tried, and undone: a helper's real complaint that began so then passed. It has the same bytes as a trace.

**Fix.** [Ends are judged by facts](../ends-by-facts.md). It is undecided with `set -x` and without.

**Test.** `descendants::a_failure_that_nobody_collects_is_asked_about_whatever_it_wrote`.

**Cost.** The right program needs one entry of `allow`.

**Found by:** an independent test of verdicts.
