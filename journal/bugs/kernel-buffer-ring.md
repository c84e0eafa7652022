# A ring of buffers in the kernel's memory could not be mapped

**How it showed.** `IOU_PBUF_RING_MMAP` was accepted, and then `mmap` gave `EINVAL` for every group.

**Cause.** The group's number was taken from the offset with the bit of `IORING_OFF_PBUF_RING` still in it.

**Fix.** That bit is masked first.

**Test.** `a_ring_of_buffers_that_the_kernel_allocates_can_be_mapped` in `tests/tests/io_uring.rs`.

**Cost.** Nothing.

**Found by** the review that began this round of fixes.
