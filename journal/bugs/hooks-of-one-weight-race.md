# Hooks of one weight race

**How it showed.** Helm hooks of one weight run together, not one at a time by name, so a correct chart fails.

**Found by** an independent test of the clients and connectors.

**Cause.** Hooks were ranked by stage and weight alone.

**Fix.** They are ranked by name too.

**Test.** `broken_imports.rs`: `no_broken_mount_or_hook_passes`.

**Cost.** Not measured.
