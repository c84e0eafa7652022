# A double free after a disk error passed

**How it showed.** Within 10 s of an injected error, an abort by glibc's heap checks or an exit with a sanitizer's report counted as giving up.

**Cause.** The excuse went by the exit status alone.

**Fix.** The supervisor records giving up apart from dying of a fault. The verdict reads the reason of each such end, of descendants too, and `runner/src/defects.rs` says whether it is a defect. An assertion or a panic after a disk error is still a correct way to stop. [A redirected report](hidden-defect-excused.md) came later.

**Test.** `disk_faults::a_disk_error_excuses_an_assertion_but_no_double_free`, and the table in `defects.rs`.

**Cost.** One more pass over the trace of a host on which a process gave up. The trace has a new record, and digests change.

**Found by** the review that began this round of fixes.
