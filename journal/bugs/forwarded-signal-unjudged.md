# A server's answer to a forwarded signal wasn't judged

**How it showed.** Behind `trap 'kill $!; exit 0' TERM`, a server that exited with 3 on `SIGTERM`, or hung in its shutdown, passed.

**Cause.** A process that its script had signalled was awaited, but wasn't noted as told, so it counted as a leftover that may end in any way.

**Fix.** One function notes all who are asked to end, whoever sent the signal.

**Test.** `a_server_is_judged_by_its_answer_to_a_signal_that_its_script_has_passed_on` in `tests/tests/entry_points.rs`.

**Cost.** Not measured.

**Found by:** an independent test of services' life cycle.
