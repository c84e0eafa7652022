# A power cut parted the copies of a shared volume

**How it showed.** A host took a lock by `mkdir`, lost power, and won the lock again, while another had seen it all along. The two also gave different sizes for one file. A wipe or a tmpfs lost what the host had heard. Nothing stopped.

**Found by:** an independent test of import.

**Cause.** A host could lose a change that the others kept, and the verdict went on counting it as heard.

**Fix.** Folders, modes and owners that the others were told of are durable at once, as on a file server. So are appends to a file that another host has appended to, whose bytes no run may read.
All else can still be lost, so that a missing sync shows. Each power cut, wipe, damage and upgrade compares the paths that were told or heard, before and after, and records a difference as a change that the others miss.
To make every told change durable would pass a database that doesn't sync its log, as soon as a backup service mounts its volume. To make none durable stopped replicas that only run `mkdir -p` and `chown`.

**Test.** `containers.rs`: `what_one_copy_loses_stops_a_run_in_which_another_looks_at_it`.

**Cost.** No power cut loses a new folder, mode or owner in a shared volume. A run stops if a host looks at what another's copy has lost, even after that was made again.
