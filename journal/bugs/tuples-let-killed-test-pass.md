# Tuples let killed test pass

**How it showed.** With `faults` and `checks` written as tuples, a fault kills the pytest test and it passes.

**Found by** an independent test of the clients and connectors.

**Cause.** The plugin looked only into lists.

**Fix.** Only the binary reads the scenario, and the driver must print that the test has passed.

**Test.** `test_plugin.py`: `test_the_driver_passes_only_by_its_own_word`.

**Cost.** Not measured.
