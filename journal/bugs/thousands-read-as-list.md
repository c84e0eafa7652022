# `--seeds 1..2,500` swept three seeds

**How it showed.** The sweep ran the seeds 1, 2 and 500, and exited with 0.

**Cause.** That is also how a list is written, and only a group that begins with 0 [was refused](thousands-comma-sweeps-three.md).

**Fix.** A list that can also be read as one range with commas for thousands is refused, with a spelling for each meaning (`store/src/seeds.rs`). Tidelock prints no such list. `100,200` stays a list, since it has no range.

**Test.** `a_list_that_is_also_a_range_of_thousands_is_neither_read_nor_printed`.

**Cost.** Whoever means the list `1..10,500` must write `1..10,500..500` or `500,1..10`.

**Found by:** an independent test of the clients.
