# Wrong service name resolves

**How it showed.** POD.SERVICE resolves although the StatefulSet's serviceName is another, so a chart whose peers never meet passes.

**Found by** an independent test of the clients and connectors.

**Cause.** A Service was a fixed DNS alias of every pod with its labels.

**Fix.** A pod has its own name only below its `subdomain`.

**Test.** `broken_imports.rs`: `no_broken_service_passes`.

**Cost.** Not measured.
