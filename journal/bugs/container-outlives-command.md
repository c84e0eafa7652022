# Container outlives command

**How it showed.** An imported container whose command daemonizes, or an init container's leftover server, lives on unnamed, so a system that can't work in Docker or Kubernetes passes.

**Found by** an independent test of the clients and connectors.

**Cause.** Descendants were kept as daemons.

**Fix.** A container's end with its command.

**Test.** `broken_imports.rs`: `no_broken_compose_file_passes`.

**Cost.** Not measured.
