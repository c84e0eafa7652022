# Pytest hides logged reports

**How it showed.** A failed assertion in an asyncio task of a marked test passed in silence.

**Found by** an independent test of the clients and connectors.

**Cause.** pytest's handlers took the place of Python's last resort.

**Fix.** That handler is added to the root logger.

**Test.** `test_plugin.py`: `test_the_verdict_hears_what_the_test_logs_and_its_threads`.

**Cost.** Not measured.
