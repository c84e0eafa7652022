# A defect passed if its program logged as many bytes without it

**How it showed.** A program raised `AssertionError` for data like a frame, and otherwise `OSError: again`, which is as long. It logged that and exited with 1. It was restarted, and the run passed.

**Cause.** [The run and its control with masked frames](masked-data-hides-defect.md) were compared by the results of their calls, and a write returns only a length.

**Fix.** Both also record a hash of each text that is searched for reports. A mask changes only the case of a letter, which the hash ignores, so a mere copy still passes.

**Test.** `endings::such_a_defect_is_no_old_copy_though_as_many_bytes_are_logged_without_it`.

**Cost.** A new record, in those two controls only. A copy that comes with a checksum of itself [is undecided](packed-copy-blamed.md).

**Found by:** not recorded.
