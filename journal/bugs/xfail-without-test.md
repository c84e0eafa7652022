# Xfail without test

**How it showed.** A strict xfail is met although the server died at its start and the test never began.

**Found by** an independent test of the clients and connectors.

**Cause.** Any failed seed met an `xfail`.

**Fix.** The driver must have said that the test has begun.

**Test.** `test_plugin.py`: `test_the_driver_passes_only_by_its_own_word`.

**Cost.** Not measured.
