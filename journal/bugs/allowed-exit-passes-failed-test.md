# Allowed exit passes failed test

**How it showed.** A failing pytest test (assert 1 == 2) is reported as passed if host_option_defaults allows an exit with 1.

**Found by** an independent test of the clients and connectors.

**Cause.** The plugin added the driver to the scenario as one more ordinary host.

**Fix.** The driver inherits no allowance, and must print that the test has passed.

**Test.** `test_plugin.py`: `test_the_driver_passes_only_by_its_own_word`.

**Cost.** Not measured.
