# A service's secret missed what it wrote through a bind

**How it showed.** A service appended to its secret's file below `/app`, and `/run/secrets` kept the old text. Nothing stopped.

**Found by** the author of a fix.

**Cause.** Each mount is a copy. Marking both as shared [hid missing syncs, and stopped ordinary entry scripts](own-secret-makes-bind-shared.md).

**Fix.** Only the secret is `watched`. A write to the same inode in the bind records that the secret has diverged, and a later look stops the run. A file that replaces it by a rename stops nothing, since a real mount keeps the old one too. Replicas' secrets are shared as any bind. Giving both paths one inode was passed over: being a mount point and being read-only belong to the inode here, so the bind's file would have become both.

**Test.** `shared_volumes.rs`: `a_run_stops_if_a_secret_is_read_after_a_write_to_its_file`.

**Cost.** Such a host looks for a file's mount at each use, as one with a shared volume does.
