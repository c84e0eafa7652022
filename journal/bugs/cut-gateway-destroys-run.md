# A store's node that had been cut off came back, and destroyed a finished run

**How it showed.** A node was cut off between its gateway's write of a part of 8 MiB and the answer. The sweep stored the part through another gateway, and `verify` passed. After thousands of other writes the link was mended.
Two hours later all but the part's first 4 MiB were gone, on every node.

**Found by** an independent tester of the fleet.

**Cause.** A gateway stores a large object as a *head* that points to a *tail*. To replace the head makes the old tail garbage, which is deleted later. The returning gateway sent its write again, and an OSD knows a repeat
only while it is in its group's log. So the head was written once more, and pointed to the tail that was garbage by then.

**Fix** (`store/configuration.rs`). A head holds 64 MiB, so parts and batches have no tail, and a repeat writes the same bytes again. The gateways delete no garbage, which closes this way for larger objects. [Another is open for other clients](cut-destroys-large-object.md).

**Test.** `a_gateway_is_told_to_delete_no_tails_and_to_give_a_runs_parts_none` in `tests/tests/gate.rs` checks only the settings. The tester's script, which needs root and minutes, was run again.

**Cost.** What an object has beyond 64 MiB is not freed when it is deleted or replaced, nor the tail of one that an earlier build wrote, until somebody runs `radosgw-admin gc process`. A gateway holds up to 64 MiB of each large upload in memory.

**What it rests on.** The repeat is still made, like any write that arrives long after its client has given up. Tidelock's own objects bear that.

**Not taken.** After a timeout, the gateway would clean up as after any failure, and delete the tail of a write that may have been made. To kill a gateway whose node is cut off would be a race after a pause.
