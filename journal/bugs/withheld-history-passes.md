# A checker passed without its history

**How it showed.** A client also copied its lines to an unlisted file. The checker found no bad operation in a history that it never got.

**Cause.** A withheld history was reported only if the checker complained.

**Fix.** A checker that mentions or opens a withheld history is undecided, whatever it answers. A copy in an unlisted file still withholds it, as for a `history` check: the record of a stray line lacks its text.

**Test.** `evidence::a_withheld_history_leaves_only_a_checker_that_wants_it_undecided`.

**Cost.** Such a client needs its file in `logs`.

**Found by:** an independent test of earlier fixes.
