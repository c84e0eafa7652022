# Replaced tests of parking, snapshots and admission

Each was checked by an independent test of large runs.

| test | before | now | verdict |
|---|---|---|---|
| `workers`: a worker takes only what fits its memory | 300 MiB is refused a block of 600 | of 1,200 | Looser by design: a worker may take three times its memory. A test of the dispatcher has both sides of that bound |
| `snapshots`: restoring does not outrun the guard | one snapshot | the second of two, with under 20 MiB left parked | As strict: the bounds are the same, and it proves that the pages were copied |
| `snapshots`: every run | kept the hints of metering | forgets them | As strict: each run searches, as all did before hints were kept |
| the page store: other bytes with the same hash | compared bytes | compares 32 more bits | Weaker, as the code is: a collision of 96 bits goes unseen. Snapshots already trusted 128 |
| the limit `zeros-are-not-resident` | expected to fail | two tests in `host_figures` | Right, but the later runs of one found the first's hint, and so never asked Linux about zeros that a snapshot or parking had taken. They now forget it |
| the scheduler's property test | no slow starts | some, at random | Stricter |

Two more changed after that, and have had no second reader. `engine::a_guest_holds_no_descriptor…` counts the two nameless files, and not their descriptors, since a guest now has two of one.
`buckets::a_store_of_an_earlier_version…` compares results apart from the store's name in their commands to fetch.
`untrusted::a_run_from_which_anything_is_deleted…` lists the same files without a walk through the checker's copies, which now has the checker run again. That has had no second reader either.
