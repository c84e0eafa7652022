# Open: a backup of a history that was given up is let in if nothing proves it

**How it shows.** All three nodes are restored from Monday's backups, and a write is confirmed. Then one node gets Tuesday's backup, without its `mon`. It passes the gate and serves.
In a try by hand, all three gateways then answered with what Tuesday had written under that key, in place of the confirmed write.

**Cause.** [The check for a fork](abandoned-backup-wrecks-store.md) reads only the monitor's disk, and keeps a node out only on proof, so that no sound one ever stays out. There is no proof:

| if | seen |
|---|---|
| `mon` was moved away | yes, as above |
| the quorum is lost before it has answered | not tried |
| the quorum has made 500 maps since the backup's newest | not tried |
| the backup's log is shorter, and has no map of its own | yes, but no write was lost |

**Found by** the author of that check, while listing what it can't see.

`tests/known_bugs/lost/abandoned-backup-admitted/run.sh` shows that the first is let in.
