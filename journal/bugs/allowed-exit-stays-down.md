# A server that may answer `SIGTERM` with 1 stayed down

**How it showed.** It never came back from a timed kill, came 30 s late from a restart, and stopped an upgrade.

**Cause.** Whether an end was excused also decided whether the service came back.

**Fix.** Any end of a process that was told to end answers that request. Blame is a separate question.

**Test.** `any_end_answers_a_request_to_end_whether_it_is_blamed_or_not` in `tests/tests/starts.rs`.

**Cost.** Not measured.

**Found by:** an independent test of verdicts.
