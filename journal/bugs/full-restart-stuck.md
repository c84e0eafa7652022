# A full store that was restarted never served again

**How it showed.** The gateways never started, and `store status` no longer said that the nodes were full.

**Cause.** A gateway writes as it starts, and waited on the full OSDs. `store status` looked at the stage first.

**Fix.** Clients' writes stop [short of Ceph's limit](full-blocks-reads.md), so a gateway's own go through. That limit is raised when an older store first
starts, to give room to one that is stuck. `store status` says "is full" at any stage at which the OSD has been measured.

**Test.** `a_store_that_a_burst_has_filled_refuses_writes_and_is_read_also_after_a_restart` in `tests/tests/gate.rs`.

**Cost.** Nothing more.

**Found by** the review that began this round of fixes.
