# A checker was given an empty history

**How it showed.** The client wrote its operations to a file that `logs` didn't list, and the checker passed.

**Cause.** Only a `history` check had stray lines followed.

**Fix.** A checker has them followed too, and gets no file if there are any.

**Test.** `a_checker_gets_no_history_that_lacks_lines` in `tests/tests/evidence.rs`.

**Cost.** What a checker's hosts write to sockets is now sieved. Not measured.

**Found by:** an independent test of verdicts.
