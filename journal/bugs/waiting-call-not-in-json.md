# `trace syscalls --json` left out the calls that never returned

**How it showed.** The text listed a call as `<still waiting, since …>`, and the JSON had no line for it. In a hang, that is the call that matters.

**Cause.** Such a call is recorded as an event, and the JSON skipped all events.

**Fix.** It has a line like any call, with a null `result` and `"still_waiting": true`.

**Test.** `formats.rs`: `the_list_of_calls_in_json_has_those_that_never_returned`.

**Found by** a review of `77cac5d`.
