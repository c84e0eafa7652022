# `capsys` hid a dead thread

**How it showed.** A test with that fixture passed though a thread died of a `KeyError`.

**Found by:** an independent test of the clients and connectors.

**Cause.** Python's hook wrote to the fixture's buffer.

**Fix.** It writes to the process's first stderr.

**Test.** `test_plugin.py`: `test_what_the_test_has_caught_is_no_report_and_capsys_hears_no_log`.

**Cost.** None.
