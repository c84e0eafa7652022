# Unhealthy dependency passes

**How it showed.** A Compose dependency that Docker calls unhealthy after its default three tries is tried for ever and passes, unnamed.

**Found by** an independent test of the clients and connectors.

**Cause.** A health check was tried for ever.

**Fix.** One that is waited for has Docker's `retries` and `start_period`.

**Test.** `broken_imports.rs`: `no_broken_compose_file_passes`.

**Cost.** Not measured.
