# A `du` beside a checker left its run without a result

**How it showed.** While a monitor ran `du` on the temporary folder once a second, no run whose checker took two seconds had a result.

**Cause.** A checker was [run again](walker-hides-unpinned-folder.md) whenever anybody had walked past its copies, and five repeats gave up. It was, even if the walk could not have changed anything.

**Fix.** The walk now matters only if something that is watched was opened too. Of the scenario's folder only [files are watched](checker-skips-files-beside-scenario.md), which `du` and `find` don't open. Where it does matter, as with a bind of the project, every other repeat has its copies in the user's cache.

**What was rejected.** A folder with mode 111 around the copies doesn't stop root, and pytest lists all the ancestors of its working folder. To subtract the walker's opens, as counted at the decoys, would hide a checker's open behind a walk that stops at some depth.

**What is left.** A program that keeps walking through both places still voids a checker whose hosts bind the project. That gives no result, and never a wrong one.

**Test.** `checked_files::another_programs_walk_through_the_copies_is_not_taken_for_the_checkers`, whose last case used to expect no result, and the test after it.

**Cost.** None.

**Found by** an independent review of what the journal admits.
