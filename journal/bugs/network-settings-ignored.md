# Five settings of the network were accepted and did nothing

**How it showed.** `tcp_mtu_probing`, `accept_local`, `addr_gen_mode`, an address's `preferred_lft` and an IPv6 route's `pref` changed nothing, where Linux acts on each.

**Cause.** The first three were listed as settings to remember, and the last two were parsed and not used.

**Fix.** `accept_local`, `preferred_lft`, and the modes 0 and 1 of `addr_gen_mode` are obeyed. The other modes, a high or low `pref`, and `tcp_mtu_probing` stop the run by name. To lower the segments after timeouts would be easy, but without Linux's probes back up, any partition would leave a connection with tiny segments for good.

**Test.** `tunnel_packets` in `routes_on_linux.rs`, which compares it with Linux; `routes::an_address_is_no_source_once_its_preferred_lifetime_is_over`; `routes::a_routes_preference_and_a_random_link_local_address_stop_the_run_by_name`; `sysctls::one_that_cannot_be_obeyed_stops_the_run_by_name`.

**Cost.** A scenario or a script that turns `tcp_mtu_probing` on now stops.

**Found by** an independent test of the network.
