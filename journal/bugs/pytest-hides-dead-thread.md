# Pytest hides dead thread

**How it showed.** A marked test passed although one of its threads had died of an exception.

**Found by** an independent test of the clients and connectors.

**Cause.** pytest turned a thread's exception into a warning.

**Fix.** The two plugins that do so are off inside a simulation.

**Test.** `test_plugin.py`: `test_the_verdict_hears_what_the_test_logs_and_its_threads`.

**Cost.** Not measured.
