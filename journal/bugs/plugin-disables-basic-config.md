# The plugin disabled `logging.basicConfig`

**How it showed.** A project's INFO lines and levels never reached `must_not_print`.

**Found by:** an independent test of the clients and connectors.

**Cause.** The root logger got a handler before `conftest.py` was loaded.

**Fix.** It gets one afterwards, and only if it has none.

**Test.** `test_plugin.py`: `test_checks_get_the_projects_own_logs_and_a_teardowns_whole_lines`.

**Cost.** None.
