# A device with sectors of 4 KiB went back to a snapshot unnoticed

**How it showed.** A node's folder was on a loop device with such sectors, whose image was put back while the node was paused. Its OSD went on, and the node never came to the gate.

**Cause.** Both of [the stamps](snapshot-beneath-stalled-node.md) lie in one such sector, which can't be written in part but through the page cache. So each new stamp also put the last one back.

**Fix** (`store/stamp.rs`). On such a device the stamps are also kept in `osd.open/witness`, each in a block of its own, and must be found in both files. `osd/block` can't take whole blocks, which Ceph might use.

**Test.** `a_device_with_large_sectors_is_judged_by_the_witness` in `store/stamp.rs`. Real devices, with both sizes of sector, were taken back only by hand.

**Cost.** On such a device, one more block is written and read for each stamp.

**Found by:** not recorded.
