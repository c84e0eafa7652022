# Plugin changes shadow defaults

**How it showed.** Under pytest a Shadow scenario loses Shadow's defaults and its hosts get other addresses, so a passing system fails.

**Found by** an independent test of the clients and connectors.

**Cause.** The plugin added the driver to the scenario as one more ordinary host.

**Fix.** The driver has a node of the graph, and the last id and address.

**Test.** `test_plugin.py`: `test_the_driver_changes_no_other_host_and_shares_their_date`.

**Cost.** Not measured.
