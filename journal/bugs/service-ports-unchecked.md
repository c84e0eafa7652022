# Service ports unchecked

**How it showed.** A Service whose targetPort names no port, or that doesn't list the port, still leads to the pod, unnamed.

**Found by** an independent test of the clients and connectors.

**Cause.** A Service was a fixed DNS alias of every pod with its labels.

**Fix.** A Service has an address that forwards only its ports.

**Test.** `broken_imports.rs`: `no_broken_service_passes`.

**Cost.** Not measured.
