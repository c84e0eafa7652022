# Driver stays in 2000

**How it showed.** The manual's clock_jump to 2027 doesn't reach a pytest test's own host.

**Found by** an independent test of the clients and connectors.

**Cause.** Every fault with no `hosts` was kept from the driver.

**Fix.** A jump of all clocks reaches it.

**Test.** `test_plugin.py`: `test_the_driver_changes_no_other_host_and_shares_their_date`.

**Cost.** Not measured.
