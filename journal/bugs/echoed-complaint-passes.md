# A subshell's echoed complaint passes

**How it showed.** `(echo no seed >&2; exit 1) & exec server` passes.

**Cause.** A subshell's 1 is [an answer](shutdown-blames-finished-helper.md) unless it has written to stderr. A shell's `echo >&2` copies descriptor 2 to 1 and writes there, which [counts as data](copy-of-stderr-unheard.md).

**Tried before.** Nothing was tried. To count each write to a descriptor 1 that is a copy of 2 would make all output under `2>&1` a complaint.

**Fix.** [Ends are judged by facts](../ends-by-facts.md). A failure that nobody collects is undecided, whatever it wrote and wherever.

**Test.** `descendants::a_failure_that_nobody_collects_is_asked_about_whatever_it_wrote`.

**Cost.** `[ -f seed ] && load &` is asked about too.

**Found by:** the author of another fix.
