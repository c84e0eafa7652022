# A script dropped its server's status

**How it showed.** `server; cleanup` passed, though the server had exited with 3 and no report.

**Cause.** A child's status is its parent's business.

**Fix.** [Ends are judged by facts](../ends-by-facts.md). No parent can drop the status of a server: a process that holds the `ready` port or, with no such port, has listened or written the line.

**What is left.** A program that does neither makes the same calls as `test-for-feature` in `test-for-feature; server`, so no rule can fail one and pass the other. The summary names its status, and `strict_children: true` asks about it.

**Test.** `descendants::a_script_cannot_drop_the_failure_of_a_real_server` and `a_dropped_status_is_named_and_strict_children_asks_about_it`, and the script in `tests/known_bugs` for the rest.

**Cost.** A tool that listens and fails, as Erlang's do in an `until` loop, is asked about unless `ready` names a port.

**Found by:** an independent review of the known limits.
