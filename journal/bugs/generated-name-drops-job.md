# Generated name drops job

**How it showed.** Of two Jobs with one generateName the first is dropped in silence, so its failure passes.

**Found by** an independent test of the clients and connectors.

**Cause.** The prefix became the name.

**Fix.** Generated names are numbered.

**Test.** `broken_imports.rs`: `no_broken_mount_or_hook_passes`.

**Cost.** Not measured.
