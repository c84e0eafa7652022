# A node that was paused for over two minutes confirmed writes that no listing had

**How it showed.** One of three nodes was paused for 135 s while clients wrote through its gateway, and others listed the bucket. When it woke, it confirmed the writes that had been under way.
They could be read, but no listing through any node ever had them: 9 of 6,400 objects. Sweeps find their results by listing.

**Cause.** A gateway notes a write in the bucket's index as pending, writes the object, and completes the note, without looking at the result of that. After 120 s a listing that finds no object removes the note,
and the late completion then fails.

**Fix.** Each shard of an index can have its own `tag_timeout`, and now has a century. None of Ceph's tools sets that, so `store/index.rs` runs a few lines in the Python that runs `ceph`. An empty object beside the shard marks it as done.
The setup does so before it counts as finished. And every node that serves lists the index's pool at once and then every 30 s, which finds the shards of an older store, of another bucket, and of one that was resharded by hand.

| option | why not |
|---|---|
| only a step of the setup | misses later shards, and upgraded nodes would wait for the first one |
| write the shard's header with `rados setomapheader` | races with the gateways' changes to it |
| kill a gateway that has stalled | a race, and no help against a cut link |

**Test.** `no_index_gives_up_on_a_stalled_write_even_if_it_is_made_after_the_store_was_set_up` in `tests/tests/gate.rs`, and that of `index.rs`.

**Cost.** A `rados ls` on each node every 30 s, of 0.06 s of CPU. The note of a write whose gateway died stays for good, so each listing that passes it looks at that object, and one with a delimiter [names its folder](dead-write-lists-folder.md).

**What it doesn't do.** An object that an older version left unlisted stays so, until it is written again. A shard that is made after the setup has its timeout only after a node's next look, which comes within the 120 s unless
the whole store stalls. `radosgw-admin bucket check --check-objects` resets the timeout; remove the objects `has-tag-timeout.*` afterwards.

**Found by** an independent tester of the fleet.
