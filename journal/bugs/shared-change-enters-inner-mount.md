# A shared volume's changes landed in a private one

**How it showed.** With `.:/app` and a private `/app/node_modules`, what another container made in the shared folder appeared in the private volume.

**Found by:** an independent test of import.

**Cause.** The hearer followed the notice's path into the mounts that lie on the shared one.

**Fix.** It stops at a mount's root.

**Test.** `containers.rs`: `a_change_stays_out_of_a_mount_that_covers_it`.

**Cost.** None.
