# Another program's walk passed for a checker's

**How it showed.** A `du` of the temporary folder ran beside a checker that listed an unpinned folder. The run passed, where it was undecided without the `du`.

**Cause.** inotify doesn't say who opened a folder. The walk looked like a checker that goes through all its pinned files, which is excused.

**Fix.** The copies lie between two empty folders that the checker has no name for. If one was opened, the checker runs again on new copies. After five such repeats the run has no verdict.
A watch on the folder around the copies would be simpler, but pytest lists all the ancestors of its working folder.

**Test.** `checked_files::another_programs_walk_through_the_copies_is_not_taken_for_the_checkers`.

**Cost.** One more inotify instance while a checker runs.

**Found by** CI, beside which a `du` happened to run.
