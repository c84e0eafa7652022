# pytest's dot spoiled a line

**How it showed.** A teardown's `LOST key` reached the checks as `.LOST key`.

**Found by:** an independent test of the clients and connectors.

**Cause.** The inner pytest wrote its mark of progress with no newline.

**Fix.** It writes no mark.

**Test.** `test_plugin.py`: `test_checks_get_the_projects_own_logs_and_a_teardowns_whole_lines`.

**Cost.** None.
