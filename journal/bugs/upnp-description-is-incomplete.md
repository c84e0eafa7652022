# The NAT's description of UPnP had no types

**How it showed.** Clients that build their calls from the description of the service could not use the NAT.

**Cause.** It lacked the table of state variables, which `miniupnpc` doesn't read. A search for `ssdp:all` got one answer.

**Fix.** Each argument names a state variable with its type. A search gets an answer for each device and service that it asks for.

**Test.** `home_routers::a_nat_describes_its_devices_and_the_types_of_its_arguments`.

**Cost.** None.

**Found by** an independent check of the simulator's assumptions.
