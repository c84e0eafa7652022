# A server that looked before it wrote was blamed

**How it showed.** It saw no room, shut down in good order, and failed the run.

**Cause.** An exit had to name an error, and it had met none.

**Fix.** The supervisor records that no call of the start has failed. Then the control alone decides for a plain exit.

**Test.** `a_server_may_give_up_in_its_own_words_if_no_call_has_failed` in `tests/tests/evidence.rs`.

**Cost.** Not measured.

**Found by:** an independent test of verdicts.
