# Override keeps condition

**How it showed.** An override with `depends_on: [db]` kept the earlier `service_healthy`.

**Found by** an independent test of the clients and connectors.

**Cause.** A listed name became null, which a merge ignores.

**Fix.** It becomes `service_started`.

**Test.** `broken_imports.rs`: `no_broken_compose_file_passes`.

**Cost.** Not measured.
