# Tcp probe is no connection

**How it showed.** A tcpSocket probe passes for a server on 127.0.0.1 alone, and never passes for a port of the pod's other container.

**Found by** an independent test of the clients and connectors.

**Cause.** The probe asked only whether the process listened.

**Fix.** It connects to the pod's address.

**Test.** `broken_imports.rs`: `no_broken_probe_passes`.

**Cost.** Not measured.
