# Open: full keepers answer no read

**How it showed.** With every keeper's disk full, `results` failed after 60 s, and `fleet status` said only "opening its journal" and "waiting for". All came back when there was room.

**Cause.** A keeper answers only as a voter, and to become one it starts etcd on a new folder, which needs room. An answer from its journal alone could lack confirmed facts.

**Done.** `fleet status` now says that such a keeper's disk is full (`tests/tests/keepers/disks.rs`). To read from a majority of the journals with no etcd has not been tried.

**Script.** `tests/known_bugs/hangs/full-keepers-block-reads/run.sh`.

**Found by** the promise check.
