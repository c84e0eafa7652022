# A commit may overtake the writeback of a rewritten file

**The doubt (K30).** The model can leave zeros in a file that was truncated, written and closed, while an idle ext4 kept the new data
[4 times of 4](../power-cuts.md). A blame for that might be false.

**Settled from ext4's source; no change.** `close` calls `ext4_alloc_da_blocks`, whose `filemap_flush` starts the writes and doesn't wait for them.
`ext4_map_blocks` makes a commit wait for new blocks only if they are not `EXT4_MAP_UNWRITTEN`, and with `dioread_nolock`, the default since Linux 5.6,
writeback allocates them unwritten. So a commit can hold the new size before the blocks are marked as written, and they then read as zeros.
The window is as long as the device takes, which is why a probe of an idle one misses it. The model gives it at most 20 ms. We have not seen it on a real disk.

**Test.** `a_rewrite_in_place_can_lose_both_versions_and_a_replacement_cannot` in `power_cuts.rs` pins the outcomes.

**Found by** the review that began this round of fixes (K30), among the problems that were already recorded.
