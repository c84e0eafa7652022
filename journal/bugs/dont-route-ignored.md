# `SO_DONTROUTE` reached hosts behind the gateway

**How it showed.** A socket with that option, or a send with `MSG_DONTROUTE`, reached any host. With the same routes, Linux gives `ENETUNREACH` outside the subnet.

**Cause.** Both were ignored because no route had a gateway. Then [the default route got one](no-default-gateway.md).

**Fix.** An IPv4 unicast that needs the gateway is refused, unless an interface is named. IPv6 ignores the option, as on Linux. Multicasts and broadcasts still go out, which on Linux takes a bound source or a route of their own.

**Test.** `what_may_not_be_routed_reaches_only_the_subnet` in `network_aims.rs`. Its answers are those of Linux 7.3 in a network namespace.

**Cost.** One more flag is tested for each datagram. Not measured.

**Found by:** a reading of the options that were said to change nothing.
