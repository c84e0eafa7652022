# A failed sync let code run unswept

**How it showed.** A program ran code from a shared mapping of a file. After a sync of that file had failed, a `rdrand` in it reached the real processor.

**Cause.** Both the start and the end of the watch on lost pages gave them their mapping's own protection. That made an unswept page executable, and a guarded one writable.

**Fix.** Each is followed by `GeneratedCode::restrict`, which takes those rights away again.

**Test.** `a_failed_sync_lets_no_code_of_its_file_reach_the_processor` in `disk_faults.rs`.

**Cost.** None.

**Since then.** Generated code is [translated](disguised-instruction.md), and no longer swept or stepped.

**Found by:** not recorded.
