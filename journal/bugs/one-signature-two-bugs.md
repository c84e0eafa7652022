# `shrink` and `explain` took one bug for another with the same signature (K23)

**How it showed.** A program exits with 7 for either of two reasons, and the first hides the second. `shrink` left out the first one's fault. Its result
still failed with the first bug fixed, though the original then passed.

**Cause.** A trial was judged by its signature.

**Fix.** It must also have the original's *marks* (`shrink/src/marks.rs`): the process's eight innermost frames, the command that it had just run, and its last line of output, or the line that
`must_not_print` found. Words with digits are left out. A failure with other marks is neither the target nor a run that went well. [One case remains](two-bugs-one-ending.md).

**Test.** `another_bug_that_ends_alike_does_not_stand_in_for_the_first` in `shrink.rs`.

**Cost.** One more record, and a walk of the stack, when a process of the scenario exits with an error. A bug that shows in several ways may shrink less far.
The corpus's `ladder` prints its state in letters, so its seed 21 now shrinks to three faults in 179 tries, where it went to two in 117.

**Found by** the review that began this round of fixes (K23), among the problems that were already recorded.
