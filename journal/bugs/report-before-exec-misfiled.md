# A report just before `exec` was filed under the next program

**How it showed.** Its signature had the wrong name, and the next program's entry of `allow` excused it. The same report from the next program was not recorded at all.

**Cause.** A passage stays open for further lines until its thread ends, which in `exec` comes after the record of the new program. Repeats were told by the process.

**Fix.** `exec` first ends the caller's lines, as an exit does, and forgets its fingerprints.

**Test.** `unlisted::a_report_just_before_exec_is_the_old_programs`.

**Found by:** not recorded.
