# A shell's trace was taken for a complaint

**How it showed.** Under `set -x`, `[ -f seed ] && load &` before `exec server` failed the run if there was no seed.

**Cause.** A helper's status is [an answer](shutdown-blames-finished-helper.md) only if it has written nothing to stderr, and the trace goes there.

**Fix.** A line that begins with `+` is no complaint, however many writes it takes. A shell's own errors begin with its name, so `cd missing && worker &` still fails.

**Test.** `entry_points::a_shells_trace_is_no_complaint_and_hides_none`.

**Cost.** None. The trace of a script whose `PS4` doesn't begin with `+` still counts.

**Found by:** an independent test of verdicts.
