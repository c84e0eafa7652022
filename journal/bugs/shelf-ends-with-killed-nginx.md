# A shelf ended when its nginx was killed

**How it showed.** After a SIGKILL of nginx, `fleet shelf` exited with 4 and stayed away, where a keeper starts its etcd again.

**Fix** (`fleet/src/shelf/mod.rs`). An nginx that a signal has ended is started again, as a new start whose copies are audited. One that exits by itself still ends the shelf, since it would do so again.

**Test.** `a_shelf_revives_a_killed_nginx_and_ends_with_one_that_exits` in `tests/tests/shelves/starting.rs`.

**Found by** the promise check.
