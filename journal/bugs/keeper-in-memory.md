# A keeper accepted a folder in memory

**Found by** an independent test of the fleet.

**How it showed.** A fleet whose keepers were on tmpfs was called whole, and a reboot lost its ledger.

**Cause.** Only shelves checked their file system.

**Fix.** Both make one check.

**Test.** `a_keeper_refuses_a_folder_in_memory` in `fleet/installing.rs`.
