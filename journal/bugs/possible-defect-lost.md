# A wrapper, a thread or an exit handler hid a Python program's defect

**How it showed.** Under a `restart` policy, a program that printed a `TypeError`, waited briefly and exited with 1 was undecided by itself, but passed under `program || exit`. An uncaught assertion passed if a thread or an exit handler then raised a harmless exception.

**Cause.** Only a descendant's sure reason counted for its wrapper, and only the last traceback for a process.

**Fix.** A descendant's possible reason is tried as well, and at worst leaves the run undecided. The last traceback that begins at the outermost frame is a possible reason, whatever others follow it.

**Test.** `endings::a_defect_that_may_be_the_reason_is_hidden_by_no_wrapper_thread_or_exit_handler`.

**Cost.** Controls for those wrappers.

**Found by:** not recorded.
