# A defect that needed data like a frame was taken for a copy

**How it showed.** A program read `main.go:12: unused` from a file, failed an assertion for it, logged that and exited with 1. It was restarted, and the run passed.

**Cause.** [The control that masks frames](own-report-copied-blamed.md) altered that data, so the defect didn't come. The program logged something else, in as many calls, and only their number was compared.

**Fix.** Before that control excuses anything, it and the run are made again with their calls. Each call must have the same thread, number and result in both. A mask changes no length, so a mere copy still passes.

**Test.** `endings::a_defect_that_needs_data_like_a_frame_is_no_old_copy`.

**Cost.** Two more simulations, with full traces, for a seed in which the control would excuse a report. That alone [was not enough](same-length-hides-defect.md).

**Found by:** not recorded.
