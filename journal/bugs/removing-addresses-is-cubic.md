# Removing a device's addresses cost the cube of their number

**How it showed.** Closing a device with 2,500 addresses held the simulator in one call for 27 s.

**Cause.** Each removal worked out the routes of every other address, and each of those searched all addresses.

**Fix.** Only addresses that could bring the same route are asked. It is still quadratic, as each removal searches the tables once.

**Test.** `crowds::a_device_with_thousands_of_addresses_goes_with_all_its_routes` in `crates/net`. It asserts no time, and has 3,000 addresses of each of four kinds.

**Cost.** None.

**Found by** an independent test of the network.
