# A program that copied a report of its very own code was blamed for it

**How it showed.** A server in Rust rotated its old log, which had a panic from before the run, and served on. The run could not be decided.

**Cause.** A report on another descriptor than stderr is taken for [its writer's own](panic-hook-hides-defect.md) if the writer's code has the places that it names.

**Fix.** A run that could not be decided gets a control, in which one letter changes in each frame that a guest reads from a file. A copy then names no code of its writer's, while a report that is made anew is the same, even if the log had it too.
If the host makes [the same calls with the same results](masked-data-hides-defect.md) there, and its processes start and end alike, it is judged by that control's reports. [Some copies are not altered](packed-copy-blamed.md).

**Test.** `endings::a_copy_of_its_own_old_report_is_no_defect_but_the_same_report_anew_is`.

**Cost.** A seed with an undecided report is run once more, whether or not anything was copied.

**Found by:** not recorded.
