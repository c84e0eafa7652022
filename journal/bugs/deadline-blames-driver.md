# Deadline blames driver

**How it showed.** A scenario's deadline with no hosts binds the test's own host, and fails a sound test.

**Found by** an independent test of the clients and connectors.

**Cause.** The plugin added the driver to the scenario as one more ordinary host.

**Fix.** A `deadline` with no `hosts` leaves the driver out.

**Test.** `test_plugin.py`: `test_the_driver_changes_no_other_host_and_shares_their_date`.

**Cost.** Not measured.
