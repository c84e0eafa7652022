# The default buffers skipped Unix and netlink sockets

**How it showed.** With `net.core.wmem_default` at 2 MB, a Unix datagram of 500 KB still gave `EMSGSIZE`.

**Cause.** The two settings were applied only to sockets of the IP stack.

**Fix.** Every other new socket gets them too, and so does an accepted Unix connection. Netlink's longest message now follows its socket's send buffer.

**Test.** `sysctls::the_default_buffers_are_those_of_every_socket_but_tcps`.

**Cost.** None.

**Found by** an independent test of the network.
