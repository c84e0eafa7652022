# An interrupted sweep's first run was never made again

**How it showed.** A submitter got Ctrl-C between its first run and its order. When that run was lost, the fleet was never whole again.

**Cause.** The dispatcher learns only from an order on what terms to make lost runs.

**Fix.** Before its first run a submitter commits an order that is withdrawn from the start (`sweep/src/submitter/ordering.rs`). Its binary is uploaded only later, so until then only a worker of its own version can make that run.

**Test.** `a_first_run_is_made_again_though_its_submitter_never_got_to_its_order` in `tests/tests/workers/recovery.rs`, for a sweep and a hunt.

**Cost.** One more commit for each new store.

**Found by:** an independent test of the fixes to the fleet.
