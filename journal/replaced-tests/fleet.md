# Tests of fleets that were replaced

Checked by an independent test of fleets and sweeps, which read each change.

| commit | test | change | verdict |
|---|---|---|---|
| `4e73354a` | `a_keeper_whose_etcd_cannot_join_says_why` | The etcd that must stop calls itself 3.5.21. 3.6 and 9.0 must be refused by name | stricter |
| `33a1d25c` | `full_keepers_that_have_kept_running_are_read_without_a_dead_one` | Any keeper takes the writes, and keeper A itself must leave | stricter: it is the test from before `d874b42a` |
| `36e71666` | `only_what_others_do_to_copies_counts` | A renamed subfolder counts twice. A file that is moved over a copy counts, and the shelf's own doesn't | stricter |
| `2340b5f2` | the unit tests in `placing.rs` | Their fake write reports progress | the same expectations |
| `4a4f42ec` | the promise check's `destroy_beginning` | The shelves are paused while the copies are destroyed | as strict: no rule changed, and five such episodes were judged with seed 7301 |
| `5a8f2a74` | the audit's unit tests | They moved, and the other sweep that names a copy is closed first | the same expectations, in a harder case |
| `ae59b060` | `a_slow_link_gets_two_spare_writes_at_most…`, which no release had | A real sweep makes the writes | the same bound. It counts the copies and no longer reads them, which other tests do |
