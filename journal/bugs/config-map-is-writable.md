# Config map is writable

**How it showed.** ConfigMap volumes can be written, unnamed, so a program that must rewrite its configuration passes.

**Found by** an independent test of the clients and connectors.

**Cause.** No mount was read-only.

**Fix.** A container's read-only mounts give `EROFS`.

**Test.** `broken_imports.rs`: `no_broken_mount_or_hook_passes`.

**Cost.** Not measured.
